# Making the variants bite

## Problem

Each variant of the fleet workload exists to take a comfort away. Going through them against the generator's code
showed that the plainest way to build several would leave the comfort in place.

## Options

| variant | the plain way | what is wrong with it |
| --- | --- | --- |
| cold | Small block caches. | The page cache then serves the reads. A memory cgroup would stop that, but takes root. |
| long | Stamp cells with the clock as they are sent. | The checker remembers no row, so it could not know a stamp. |
| long | Scan the last day, as ever. | At 500,000 a second a day passes in 206 s, and cells live for 600. No scan would meet an expired one. |
| kill a server | Time the requests that do not touch it. | Every batch touches it. Its scans would hold all 64 scanners. |
| kill a server | Take p99 over the half of the run. | An outage of under a second is lost in a minute. |
| slow disk | Delay a store's I/O by a flag. | That puts test code in the store. Throttling the device takes root. |
| messy | zstd over the rows with names and timestamps. | The yardstick would be padded. |

## Choice

- Cold: the generator evicts the stores' files, and counts what it finds first. With 2,000 devices the caches held 14% of
  the data on average and 24% at worst. Scans on the idle cluster took 4.5 ms at the median.
- Long: the stamp is a function of the schedule, and ten scans a second straddle the edge of expiry.
- Kill: the victim's devices get their own writers and dashboards, and only requests due during the outage count.
- Slow disk: a whole store is stopped nine tenths of the time, and the report says so in those words. That is harsher
  than a slow disk for reads from cache, and does not show what a long queue at the device does.
- Messy: keys, values and length bytes only. With 300 devices that took 37.6 bytes a reading, and Tern 38.0.

Unbatched writes keep their own due times, so each costs the generator a timer. Against a store that does nothing, 100,000
a second took 4.7 of its 16 cores, and showed waits of 0.1 ms at the median and 0.9 ms at p99. That much of a result
may be the generator's: `client_lateness_p99_ms` tells. All these figures are from short runs on a shared machine.

## Wrong guesses

None is known yet. No variant has been run at full size as this is written.
