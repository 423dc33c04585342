# B65: each drop of a table restarted the search for a dead server's tablets

## How it showed

With 300 tables and a drop every 0.3 s, a dead server's tablets served again after about 100 s.

## Cause

The search lists the tables and then reads the rows of each. A table that was dropped in between had no rows, and that error ended the search.

## Fix

The search passes over a table that has been dropped, as the collector does. So does the search for a stopping server's tablets.

## Test

`TestBugDropsOfTablesStarveRecovery`.

## Cost

One read of etcd for each table that is dropped during a search.

## Second review

A server was killed, in the simulation, while 200 tables were dropped and made again, altered or backed up, while others were made, and while its own tables were dropped. One was stopped, and `tern check` was run, during drops.
All was served within 3 s, and the check found no problem.
