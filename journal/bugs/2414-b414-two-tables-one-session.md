# B414: Bridges of two tables shared one session for ever

## How it showed

An independent test of clients and connectors gave them one `--client-id`. Both ran on, and each table got half of the readings.

## Cause

The holder is recorded by table, and mosquitto names no reason when it closes a connection.

## Fix

A bridge exits after five resumed connections in a row that each lasted under 2 s. A record for the whole cluster would need rights that a bridge lacks, and miss a rival of another cluster.

## Test

`ingest.TestBugOfTwoTablesBridgesWithOneSessionOneExits`.

## Cost

Until then, for about 5 s, the broker divides the messages. A network that cuts every connection at once ends the bridge too.
