# B51: recovery deadlocked on the room that its own requests held

## How it showed

After an outage, the first server that was back got the catalog and about 10,000 tablets. No tablet ever served again, even when all servers were back.

## Cause

A `control.open` held its bytes of the server's 64 MiB for requests from nodes until its tablets served. They serve only after `catalog.swap` calls, which need room in the same budget. The opens filled it.

## Fix

`control.open` and `control.do` give their room back once they have been read (`rpc.Server.WaitForNodes`). A budget of their own was not enough: the opens of tables' tablets would fill it, and keep out the open of the catalog's tablet that they wait for.

## Test

`TestBugOpensChokeTheCatalog`, in `internal/sim` and on real processes in `test/accidents`. `TestACallThatWaitsForNodesHoldsNoRoom` shows the cause with no chance in it.

## Cost

No budget counts these requests while they run. The master has each row in one open at a time, and the server must keep those rows anyway, but every open also has the plan of its log. That memory was not measured.

## Second review

The simulated case was run with only one of the 16 servers ever coming back: as it is, with a kill of the masters 15 s later, and with a second kill of that server then. All rows were served within a minute.
No fault was dealt in the middle of the opens.
