# B476: idle connections cut steady uploads

## How it showed

An independent test of the gateways opened 600 idle connections during a steady upload, which was reset.

## Cause

A connection whose request had a body counted as stalled from its headers on.

## Fix

A body for the API renews its connection's time as it comes. Once it has ended, the connection is kept like that of any page. Other pages' bodies are as before, since nothing limits their number.

## Test

`pages.TestBugIdleConnectionsCutASteadyUpload`.

## Cost

A silent upload keeps its connection for 5 s.
