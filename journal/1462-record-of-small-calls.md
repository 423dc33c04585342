# Small calls, before and after

6545f013 against 559db23b, in turn, three times each, on 32 cores that ran nothing else. The later commit has other work too.
**The machine's host was overloaded:** its cores waited for 15 to 123 s in runs of 53 s. So trust the gets' CPU, and no p99. Every answer was checked.

```sh
G="gets --devices 500 --seconds 3 --idle 0.7"; F="fleet --unbatched --devices 1000 --seconds 5 --idle 0.7 --server-cpus 0-11 --client-cpus 12-31"
S="surge --load small --api bigtable --trial 0.7 --calm 1 --seconds 5 --after 0.5"
tern bench $G --server-cpus 0-5 --client-cpus 6-15 & tern bench $G --api bigtable --server-cpus 16-21 --client-cpus 22-31; wait
tern bench $F --api bigtable --rate 100000 --callers 2000
tern bench $F --rate 400000 --callers 6000
tern bench $S --times 2 --server-cpus 0-1 --client-cpus 2-11 & tern bench $S --times 5 --server-cpus 12-13 --client-cpus 14-31; wait
```

| | | before | after | goal |
| --- | --- | --- | --- | --- |
| waits for the host, s | | 38; 99; 71 | 123; 15; 41 | |
| gets | thousands a second | 48; 15; 59 | 278; 276; 273 | |
| | CPU s per million | 116; 203; 94 | 15.4; 15.7; 14.7 | 40 |
| | a lone one, p50 in ms | 0.82; 0.87; 0.63 | 0.65; 0.55; 0.62 | |
| gets through the gateway | thousands a second | 18; 13; 27 | 93; 101; 102 | |
| | CPU s per million | 304; 325; 209 | 59; 55; 54 | 100 |
| | a lone one | 1.45; 1.48; 1.17 | 0.95; 1.15; 1.12 | |
| writes through the gateway, 100,000 asked for | thousands a second | 84; 93; 83 | 67; 100; 84 | 200 |
| | CPU s per million | 91; 83; 86 | 91; 57; 72 | 28 |
| | p99, ms | 976; 1,116; 1,577 | 2,419; 28; 1,167 | 15 |
| | a lone one | 2.6; 2.7; 2.9 | 3.6; 2.5; 2.9 | |
| native writes, 400,000 asked for | thousands a second | 375; 399; 298 | 208; 335; 341 | 400 |
| | CPU s per million | 10.6; 9.5; 13.9 | 17.1; 9.8; 10.7 | 8 |
| | p99, ms | 716; 444; 2,086 | 3,142; 1,204; 1,146 | 15 |
| | a lone one | 2.2; 2.0; 1.9 | 3.2; 1.7; 2.2 | |
| surge of twice the capacity | % answered | 53; 82; 91 | 67; 59; 74 | 90 |
| of five times | | 54; 41; 40 | 43; 60; 76 | 80 |

The goals for gets are met, and all the others missed.

- **These runs show no gain for native writes, and perhaps a loss of rate.** On a calm host, the longer beat had carried 386,000 and 399,000 at 9.4 and 7.8 s per million ([1461](1461-readers-rest-and-logs-wait-longer.md)).
  The busiest of the 16 writers has 375 callers for about a tenth of the rate, so it falls behind once a write takes 10 ms, which the longer beat brings nearer. That is reasoned, and wants a run with more devices and callers.
- The generator took 10 to 15 cores for single writes, and ran 2 to 18 ms late at p99. Each of its collections took 18 ms. It cannot show a p99 of 15 ms at the goals' rates. At 150,000 native writes a second it showed 14.3, once.
- The surges do not confirm the gain that rests after refusals had shown side by side.
