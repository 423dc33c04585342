# B264: an error quoted a whole long name

## How it showed

An independent test of limits and rights found it. A family named by 100 MiB of zeros took a master over 1 GiB, and one of 150 MiB a server over 2 GiB.

## Cause

`%q` makes four bytes of one, and the message was then copied several times. Each place that quotes had to remember its own bound.

## Fix

`errs.New` cuts each text to 64 KiB before it formats it, and bounds the message likewise. So does `errs.From`, through which other errors leave a node.

## Test

`TestAnErrorQuotesLittleOfALongText`.

## Cost

A message of over 64 KiB loses its middle.
