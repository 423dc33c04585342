# B1202: a stale Kafka leader made a sound bridge exit

## How it showed

An independent check of the bridges' fixes found it before any release. A leader was cut off from its controller. In one or two starts of six, the bridge said that Kafka had lost messages, and advised moving the group.

## Cause

The proof of B1101 believed the first broker's word on who leads, and so asked a log that had been left behind.

## Fix

Before it exits, a bridge asks every broker, and proves again at the leader of the latest epoch. An earlier epoch alone cannot be waited out, since a copy has one too.

## Test

`kafka.TestBugTheLeaderOfTheLatestEpochIsAsked`.

## Cost

Up to 5 s more before such an exit. A bridge that can reach only the stale broker still exits.
