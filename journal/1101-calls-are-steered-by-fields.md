# A client's calls are steered by fields, not by context keys

## Problem

Twenty context keys in `client` and `rpc` changed what a call did, and none showed in a signature. Each reached every call under its context. A table's ID that was meant for a bridge's rows would also have been applied to its dead letters, had one call been put in the wrong function.

## Options

- One key with a struct of all settings. That lowers the count and hides as much as before.
- An options argument for every method. Most settings are fixed for a whole job, and six were set by commands that hold only the public `tern.Client`, whose API must not grow for them.
- A derived client (chosen). `Client.With(Options)` shares all state with its parent. It costs one allocation, where a context value cost one or two. `client.Derive` does the same for the public types, through a hook that package `tern` sets, as gRPC does with its `internal` package.

## Choice

| was a key | is now |
| --- | --- |
| instance, table, guard, prompt, progress, locating | `client.Options` |
| patient, urgent | `client.Caller`, which also replaces three constructors |
| need, limit | `late.Change`, an argument of `Sender.Begin` |
| relay width | `Client.SetRelayWidth` |
| listener, acknowledged | `client.Trace`, still in the context: it only watches, and benchmarks pass it through interfaces that know no client |

Eight keys are left. The trace; the gateway's caller and its permit, which last as long as the context does; the token's caller, a large request and renewed work, which a server tells its handler; `rpc.Rare`; and the simulation's network.

Work that belongs to no one caller uses the client without options: a destination's queue, and the cancellation of a drop, which used to shed them by taking a new context.

No test was deleted or renamed.

## Wrong guesses

That `WaitOutPushback` was an option of its own. Both of its users gave it together with a caller.
