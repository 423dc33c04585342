# A record of schemas and fleets, before and after entries 840 to 843

Before is 7329fbd1. After also has the changes to the log and the gateway that had been made by then. The nodes had four cores of a very busy machine, and runs took 4 to 12 s,
so waits mean nothing and compaction is undercounted. Figures are CPU seconds per million readings, old and new in turn.

| `tern bench fleet` | rate | before | after |
| --- | --- | --- | --- |
| `--messy --devices 700` | 100,000 | 20.1, 24.6, 22.2 | 14.7, 14.3, 14.4 |
| `--messy --api bigtable --devices 400` | 40,000 | 48.7 | 31.9 |
| `--devices 2000` | 300,000 | 6.3 | 5.3 |

| `--schema` | at 60,000 a second | at 3,000 |
| --- | --- | --- |
| `event-columns` | 24.4 to 22.1 | 282 to 269 |
| `event-serialized` | 20.3 to 19.9 | 287 to 268 |
| `bucket-cells` | 33.9 to 24.1 | 276 to 257 |
| `bucket-columns` | 34.7 to 32.0 | 319 to 262 |
| `bucket-serialized` | 20.7 to 16.5 | 269 to 207 |
| `latest` | 180 to 154, at 15,000 | 749 to 555 |

The last two rows, and the first table's last two, are of a slightly later commit. **No schema costs half of what it did.** At these rates the cost is that of 160 small batches a second, whatever they hold: 0.6 to 0.7 cores
at 3,000 readings. For `event-serialized` at 30,000, the scheduler took 25%, the storage nodes' commits 19%, scans 8% and the servers' writes 5%. Among the layouts `bucket-columns` is the dearest
to read, since its layers alternate within each row and must be merged cell by cell.

## At full size

One run of each on 12 cores. **The virtual machine's host was overloaded:** its cores waited 119 to 3,160 s for the host's, and no run kept its rate. Only the shares say anything.

| flags | asked; reached | CPU s per million | largest shares |
| --- | --- | --- | --- |
| tidy | 3,000,000; 1,915,000 | 4.1 | scans 25%, writes 15%, packing 7% |
| `--many-tablets --cold --devices 67000` | 1,200,000; 728,000 | 12.5 | writes 14%, packing and flushing 6%; scans were not counted |
| `--messy --devices 8000` | 1,000,000; 398,000 | 19.8 | scans 35%, of which encoding 8 and keys 6; writes 11%, packing 10%, flushing 9% |
| `--messy --api bigtable --devices 8000` | 600,000; 376,000 | 30.1 | the gateway's reads 40%, of which decoding 15; the owner's 10% |
