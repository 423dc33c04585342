# Record of the speed of imports and bridges

Three runs, just after [the bridges stopped skipping](1004-an-mqtt-bridge-skips-nothing.md). Everything had 12 EPYC cores of a machine whose other 20 cores and disk were busy with tests. Readings have ten fields, and every row was right.

```sh
b="taskset -c 20-31 go test ./test/ingest -run NONE -benchtime 1x -readings 3000000 -seconds 7"
$b -bench 'Import/fields=10/^(csv|jsonl|parquet)$' -cluster-cpus 20-31 -command-cpus 20-31
$b -bench 'KafkaBacklog/=12|MQTTFlood/bridge|MQTTFlood/mosquitto_sub|Latency' -cluster-cpus 20-25 -broker-cpus 26-27 -command-cpus 28-31
```

| | goal | measured | the command's CPU, µs a reading |
| --- | --- | --- | --- |
| import of CSV, thousands a second | 1,000 | **876, 956, 867** | 5.4 to 5.5 |
| of JSON Lines | 1,000 | **725, 921, 893** | 5.9 to 6.6 |
| of Parquet | 1,000 | **597, 731, 708** | 7.0 to 8.1 |
| one Kafka bridge on four cores | 500 | 561, 530, 547 | 5.2 to 5.8 |
| one MQTT bridge | `mosquitto_sub`: 49.8, 41.4, 41.2 | 50.7, 42.4, 46.3 | 21 to 26 |
| from publishing to readable, p99 in ms: Kafka at 50,000 a second | 100 | 34, **589**, 70 | |
| MQTT at 10,000 a second | 100 | 16, 16, 18 | |

The cause of the 589 ms was not sought. A quiet machine [gave 19 to 20](861-a-bridge-acknowledges-last.md).
The import shared its cores with the cluster. With ten of its own, CSV [reached 1.23 million](992-record-of-speed-beside-clickhouse-and-pebble.md).

## Files as people save them

A script made 165 variants of a CSV, a TSV and a JSON Lines file, each changed in one way. None was misread.
Twenty were refused, in whole or in part, with a message that shows the fault. Among them are lines that end in a bare `\r`, decimal commas, rows of units or totals, a JSON array and `NaN`.
