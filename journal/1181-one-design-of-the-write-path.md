# One design of the write path: one admission, one window, one rule for sending again

**This is the design as it was before it was built.** What was built departs from it: see [the admission](1300-one-admission-for-each-process.md), [names](1310-a-name-is-applied-once.md),
[windows](1320-a-window-and-a-line-that-sheds.md) and [shares](1341-shares-are-sent-again.md). Figures are single runs of 5206ee07 on a busy machine, unless they are marked as reasoned.

## Problem

Overload and a wide cluster fail for one reason: every layer has its own queue, timer and retry, and none knows of the others.

| seen | cause |
| --- | --- |
| Offered twice its capacity, a server answers 1 to 6% of it. It stored 10.6 million rows that it did not acknowledge. | Queues are bounded by bytes, which are seconds of work. Go's run queue and the commit lock have no bound at all. |
| A flooded table takes its neighbour's median batch from 9 to 920 ms. | A flood is delayed for 400 ms, and then let in. |
| Small writers opened 8,117 connections, and the gateway closed those of 25,000 calls. | A call has a connection, and nothing limits the calls. The gateway takes its own slowness for a stalled caller. |
| One owner that stalls for 100 ms takes the p99 of all readings to 83 ms. | A relay answers for its whole group at once. |
| 2,000 writers collapse behind one slow machine ([943](943-two-thousand-writers-and-one-slow-machine.md)). | A lost answer is learnt in four ways, each with a new connection. The client guesses at the crowd from the number of servers. |

A write can wait at sixteen places today. On the server these are the quota (250 ms), request bytes (800 ms), and the scheduler, memory, a row's queue, a tablet's throttle and a row's lock (400 ms each).
Its terms last about a second, so it can run out after all its work is done, and it then earns longer terms, which deepens the queue. The client adds four pauses: a server's advice, a backoff, a pace and a backlog's turn.

## Options

| question | option | why not |
| --- | --- | --- |
| What bounds the work? | Smaller byte budgets | Cells compress, and machines differ. No number of bytes is 100 ms everywhere. |
| | Drop what has queued too long, as CoDel does | The request has been read and held by then, and the caller learns late. It is kept as a check at the head of the queue. |
| | Find a limit on concurrency from latency | The log's beat and a slow disk look like overload. |
| | **Admit about 100 ms of work at the measured pace** | |
| What does a client do on silence? | Ask the owner, a deputy, the relay or a trace, as today | Four mechanisms, each a new connection in a crowd. |
| | Return "unknown" at once, and let the attempt live | It drops the promise that no write lands after its call has returned. Programs rely on that. |
| | Store outcomes in the log, so that they outlast a crash | A format change, bytes for each write and a table to replay, to turn a rare "unknown" into an answer. |
| | **Send the same named attempt again** | |
| How are connections bounded? | Many calls on one connection | A new transport, in which one large answer blocks the others. A window is needed all the same. |
| | **A window for each destination** | |
| How do wide batches go? | Batches for one server each; the day first in the key; relays that log first | They need the customer's pipeline, need another key, or acknowledge what no lease holder has judged. |
| | Hedged appends | Witnesses already hide a storage node's stall. |
| | **Relays that answer by owner, every 10 ms** | A prototype took a batch's p50 from 21 to 14 ms, and the readings' p99 under stalls from 83 to 21, for a third more CPU. With a relay that waits only 280 ms for an owner, it was worse than today. |

## Choice

### 1. The head of a call

A call's frame gets a fixed head before its CBOR: the table, a weight, the terms' name and end (for a read, its deadline), its place in a row's queue, and whether it is a copy. So a server decides without decoding.
The weight is the cells of a write, or the ranges of a read. A server that finds it understated fails the call as invalid.
Calls of the Bigtable API and of HTTP have no head. They are weighed by their bytes, and corrected once decoded.

### 2. One admission for each process

It is a pure package: events and the time go in, and verdicts come out. The native port, the gateway, HTTP and relays' deliveries share it. A gateway's call to its own server is not admitted twice.
A gateway or a relay gives its weight back before it waits for an owner. Otherwise two servers that forward to each other fill each other's limits.

1. **Two paces.** The cores' pace is the weight that reaches the log, or ends a read, in each second during which there was work. The log's pace is the bytes that become durable. A request counts against the first until it is in the log, and against the second until it is durable, even if its caller has left.
2. **The limit** is 100 ms of each pace, and for the log one usual sync more. Without that, a disk with syncs of 200 ms would drive the pace to nothing. An idle server admits any one request, and a request heavier than the limit is admitted at its queue's turn, one at a time. A sample that spans a pause of the process is dropped. A sample lowers the log's pace only if the limit was full, and never below a floor: see "Wrong guesses".
3. **Only as many run as there are cores.** The others wait, undecoded, in a queue for each table and token, and are served by deficit round robin. When the limit is reached, the queue that is furthest over its share is refused.
4. **Short reads come first,** up to half of the cores. A long read is charged as it goes, and queues again after each slice. Background callers get what is left, and never less than a 32nd.
5. **One deadline.** A request is refused if it cannot end before its terms do, both on arrival and at the head of its queue. A refusal for that reason says so, and earns the next attempt longer terms. Every later wait uses that deadline, and gives up its core meanwhile. A wait for a place, a row's lock or another copy gives up its weight too, and such waits are bounded in number.
6. **A refusal is whole and prepared.** It has a time to come back: the weight refused lately over the pace, with jitter. So the server, which sees the crowd, spreads it.
7. **Never queued:** the catalog, clock readings, cancellations, confirmations, renewals, questions about a name, and attempts that hold a place in a row's queue. The place is looked up first, so the number of places bounds these.

Memtable room, disk claims, quotas and a tablet's throttle are not time, and stay as limits. They lose their queues and timers: each refuses at once with a time to come back, and says whether it concerns the server, the token or one tablet.

### 3. One window for each destination

A destination is an address, of an owner or a relay, for reads and writes alike. Its window lives beside `late.Sender`, and counts weight and calls.

- It grows by a call in each round trip while it is full, and halves at most once in a round trip on a refusal or silence. Below one call it is a pause, the server's time to come back. A refusal for one tablet or token pauses only that.
- Calls in flight bound the connections, so a backlog opens none. A stream leaves the window with its first answer, or a program that writes inside a scan would deadlock.
- A copy takes over the room of the silent call that it repeats. Cancellations, confirmations and questions need none. A window of one call would otherwise be held by the very call that they are to end.
- What waits is merged into the next call, shared among tables, and dropped when its deadline is too near. Terms are made when the call begins, so waiting is free. A silent call returns only its own parts.
- Dials have one token bucket for each client. No rule depends on the size of the cluster.

Today a time to come back also means "tell the caller". That becomes a flag of its own, set by quotas and throttles.

The gateway has this window towards owners, and towards stock clients it withholds HTTP/2 credit, sends `rate_limit_info`, and refuses as `UNAVAILABLE` with the detail of [1130](1130-a-refusal-is-unavailable-with-a-detail.md). It closes a connection only if the caller does not read or send.

### 4. A named attempt can be sent again

An answer is about one copy or about the name, and says which.

| answer | from | means |
| --- | --- | --- |
| declined | anybody: admission, terms, a wrong boot ID, a full memory, a relay that has not passed it on | This copy did nothing. |
| done, with the reply | the owner's memory, once its records are durable and its log is confirmed | Final. The reply says which entries were applied. |
| refused | the owner's memory, which voids the name under the commit lock | No copy ever will be applied. |
| unknown | an owner whose log has failed, or that has forgotten names of that age; the client, if a copy is unanswered and another meets a wrong boot ID | Final, once invariant 7 holds. |

Invariants:

1. A name is claimed in `commit.Pipeline`, before its first record. The memory is asked before the terms are, and a copy that finds the name claimed waits for the first. One attempt may commit many records, each with its own check of the terms. So once one is committed, voiding only stops the rest, and the answer is "done".
2. A name is remembered until its `Until`, which is part of it, and after which the terms refuse it. A lapse does not count, since a confirmation undoes it. Work with a `Stop`, which renewals carry past `Until`, is never copied. So a name is applied at most once, by no clock but the owner's. The memory is shared among tokens, as the guard's cancellations are. When it is full, new names and questions about them are declined.
3. An outcome is kept for 10 s more if there is room. Absence means "refused" only for a name whose `Until` is later than that of all that were forgotten, and only once it is voided or past its `Until`.
4. **The client uses a new name only if every copy was declined, or the name was refused, or for the entries that its reply refuses.** A copy that is declined while another is unanswered proves nothing. Today's resend after an overdue refusal would add twice here.
5. A name goes to one process only, by any route. That process answers for it after its tablets have left.
6. A name is bound to its token and table, and all its copies have the same entries. If one of the callers who share it gives up, it is voided, and the others go on by invariant 4.
7. A call returns "unknown" only once its terms have ended or been cancelled, as today.

A copy without rows is the question "what became of this?", so there is no other method for that. It voids a name that has not come, so a client asks only when it gives up or the terms have ended. Until then it sends whole copies. Rule 5 of the architecture becomes "applied at most once".

### 5. Relays

A relay has one delivery in flight for each owner, and queues that owner's later shares for as long as their terms last. It beats every 10 ms, and streams its answers by owner.
An owner admits a delivery by table, and a share that it declines or refuses comes back through the relay with its reason. So one refused delivery does not become hundreds of direct calls.
A relay never sends a delivery twice, and says "declined" only of a share that it has not sent or that the owner has declined.
A relay's own admission counts rows, and the writer's window for it is the credit. Copies spend it too.

On silence a writer sends the same shares through the group's next server. It goes direct only when two relays have said that they cannot reach the owner, after the time to come back that they give. Answers carry the number of the latest move, and a writer fetches the moves that it has missed.

### What goes

`client/{crowd,suspicion,pace,backlog}.go`, the inquiries in `client/relayed.go`, `relay/outcomes.go`, `rpc/trace.go`, deputies, detours, the rules for 10, 30 and 70 servers but the one that chooses relays at all, `scheduleWrite`, the waits of the limits above, and the gateway's eviction of slow writes.

### The order of work

1. The head and the answers, with a model test of names in which copies are lost, delayed and repeated, and owners restart. An open-loop benchmark, `tern bench surge`. Surges in the simulation.
2. Side by side: the admission, the windows, the memory of names, and the gateway.
3. Relays, on top of those.
4. 126 servers and 2,000 writers through a slow machine. Only then the deletions.

## Wrong guesses

- That benchmarks whose writers wait for answers show a server's behaviour at its limit. They never offered more than it could take.
- That a bound on bytes is a bound on waiting.
- That a call's deadline says how long a write is worth working on. Its terms end ten times sooner.
- That any refusal can be trusted once attempts are repeated. Invariant 4 came from reading today's resend, and has yet to be shown by the model.

A second reader held the first version against the code ([1215](1215-the-check-of-the-commit-step.md)). These are mended above. All but the last are reasoned, and belong in the model test.

- **Double application.** That an attempt is one record, applied or refused. A write commits its plain rows, and then each locked row by itself. Had its terms ended between them, "declined" or "refused" would have had the client add twice.
- **Double application.** That terms end once. A confirmation revives a lapsed attempt, and a renewal one that is past its `Until`, so a name forgotten then could be claimed again.
- **Double application.** That a relay's "declined" is always true. It is not after a delivery that went unanswered. Nor is "refused" from an owner that had no room to void the name.
- **False refusal.** That asking is harmless. A question overtakes a large or distant write, and voids it every time. And a wrong boot ID stood in the table as both "declined" and "unknown".
- **Deadlock.** That copies can spend a window that their silent original has filled, and that a gateway can keep its weight while it waits for an owner.
- **Starvation.** That "an idle server admits any one request" serves large writes. A busy server is never idle. And a refusal in advance never runs out, so it would never have earned the longer terms that it lacked.
- **Starvation.** That the log's pace can be measured like the cores'. A log that is not full syncs what is offered, and a stalled one nothing. From a pace of one request for each sync, the limit grows by 100 ms over the sync's time in each round: 3% at 3 s.
- **A crowd.** That attempts with places can go ahead although the head did not show the place, and that a wait which gives up its core is free. Today's server shows the result: those that wait for places fill the room, and the places' owners stay outside ([B750](bugs/2750-b750-a-burst-stops-a-hot-row.md)).
