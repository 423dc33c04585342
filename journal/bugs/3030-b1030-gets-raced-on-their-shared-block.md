# B1030: gets that shared a call raced on its block

## How it showed

Servers built with the race detector reported it over 700 times in under a minute of gets through the Bigtable API. No answer was wrong.

## Cause

Two changes met. [All the gets of a call](../1460-gets-share-calls.md) were given spans of one block, each in its own goroutine. [The loop for small puts](../1450-chunks-straight-from-templates.md) reads past its items,
so `Layout.Set` grew the block's columns first. One get could then see a column's old address with its new capacity, and read up to 32 bytes beyond that memory. Those bytes are never sent.

## Fix

Each caller that has a goroutine gets a copy of its rows. Growing the columns once, before the block is handed out, also ended the race. But it holds only until another sink writes to a block.

## Test

`client.TestBugGetsThatShareACallShareNoBlock`.

## Cost

A copy of each such row in the client.
