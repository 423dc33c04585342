# B1196: a bridge's exit at the size limit brought back the rows that were dropped to make room

## How it showed

An independent test of the bridges followed the error's advice. 122,145 of 258,240 dropped rows came back.

## Cause

The first refused row ended the round. Nothing recorded the rows that servers had taken.

## Fix

The other writes are awaited, and the written messages recorded: see [the design](../1721-a-bridge-ends-between-rounds.md). That also covers a table that becomes read-only. A token that loses its rights cannot record them, and the bridge says so.

## Test

`sim.TestBugABridgeWhoseTableRefusesPartOfARoundRepeatsNothing`, for both brokers.

## Cost

MQTT's successor makes dead letters of that round's dropped rows, and of all its written ones if its token may not read.
