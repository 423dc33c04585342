# B1296: a search for marks ended its own bridge

## How it showed

An independent test of B1110's fix. One site's mosquitto had `use_username_as_clientid`. When another site with the same address started a standby, the first's bridge exited after 12 s.

## Cause

To look for the standby's mark took the holder's session from itself. It connected again, so the standby left a new mark, and so on until it took itself for replaced.

## Fix

A bridge that has found its broker to ignore client IDs asks no more. Once it has searched, it does not believe a broker that says that the session is taken over, and looks in the record, as with one that gives no reason.
A standby that takes over deletes its mark.

## Test

`ingest.TestBugAnotherSitesStandbyEndsNoBridgeAtABrokerThatIgnoresClientIDs`, and the script that showed it. mosquitto 2.0.11 gives no reason, so that part was not run.

## Cost

Such a bridge still loses its connection once.
