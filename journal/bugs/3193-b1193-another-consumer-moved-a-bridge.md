# B1193: another consumer's commit moved a bridge, and some tools' moves were ignored

## How it showed

An independent check of the code against its dependencies found both by reading. A consumer that ran once in the bridge's group made the bridge skip what it had read.

## Cause

Any offset with no metadata counted as an operator's, and any with the bridge's as the bridge's.

## Fix

Consumers commit the leader epoch of what they have read, and Kafka's tool commits none. So an offset with an epoch and no metadata needs `--trust-offsets`. The metadata now repeats the offset, which shows a move that kept it.

## Test

`kafka.TestBugAnotherConsumersOffsetMovesNoBridge`, and the row "a tool has moved it" of `kafka.TestWhereABridgeBeginsInSpecialCases`.

## Cost

A tool that gives an epoch needs the flag once. A consumer that commits neither an epoch nor metadata sends the tool's very bytes, and still moves the bridge.
