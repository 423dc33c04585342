# A record: other patterns, and cold scans

8f7372ed, with `tern bench patterns` added, and e6e2dc1f ran in turn, three times each, on a virtual machine with 32 EPYC cores. The later has other changes too: gets that share calls, a longer beat, and a faster writer of blocks.
**The host was busy:** the cores waited 145 to 320 s in all, in each run of 85. Both commands ran at once, on separate cores and one disk, the first during the second's fill. Every answer was right.

```sh
tern bench patterns --seed 71 --scale 0.5 --server-cpus 20-25 --client-cpus 26-31
tern bench fleet --seed 71 --idle 0 --seconds 15 --many-tablets --cold --devices 16000 --rate 1200000 --server-cpus 0-11 --client-cpus 12-19
```

## Cold scans

| | goal | before | after |
| --- | --- | --- | --- |
| thousand readings a second | 1,200 | 556, 478, 587 | **970, 761, 782** |
| CPU s per million | 7 | 18.7, 20.2, 17.8 | **11.3, 13.4, 12.7** |
| scan p99, ms | 10 | 1,057, 2,828, 1,101 | **57, 74, 55** |
| batch p99, s | 0.05 | 8.6, 9.6, 8.2 | **3.6, 6.1, 6.0** |

**Every goal is missed.** Both versions were overloaded, and scans kept their rate while writes fell behind, which raises the cost of a reading. Memory passed a quarter of the data at its peak in five runs of the six.
Part of the gain is [one call for a scan](1472-one-call-for-a-cold-scan.md), which a wide cluster does not get.

The goal is for 67,000 devices, whose fill takes four minutes, and that was not run. With 16,000, a tablet has under three devices, and a scan read up to 12 files: slices that have under 128 KiB together are never merged early.
With the full fleet's 11 devices to a tablet (`--tablets 900 --devices 10050`, on four cores of a busy machine), a scan read at most 5 to 8, and 400,000 readings a second cost 8.5 s per million. Whether merging smaller slices pays was not tried.

## Patterns

The cluster's CPU for a call, in µs, and the ratio of the medians. The last column is another comparison: one run of 5206ee07 beside one of 93d8d54c at full scale, on a busy machine. The aim was a half.

| step | before | after | ratio | to 5206ee07 |
| --- | --- | --- | --- | --- |
| random-keys: batch | 6,344; 4,728; 4,807 | 6,854; 4,298; 6,006 | 1.25 | 1.06 |
| random-keys: get | 525; 542; 497 | 536; 302; 456 | 0.87 | 0.60 |
| random-keys: multi-get of 100 | 21,733; 18,633; 17,033 | 4,300; 3,400; 4,166 | 0.22 | 0.20 |
| random-keys: multi-get of 100 absent rows | 5,826; 5,933; 5,600 | 1,853; 1,186; 1,666 | 0.29 | 0.25 |
| random-keys: page of 50 | 1,050; 1,093; 1,033 | 730; 603; 730 | 0.70 | 0.55 |
| documents: batch | 12,000; 9,533; 8,366 | 9,300; 6,933; 9,166 | 0.96 | 0.99 |
| documents: multi-get of 100 | 15,000; 16,366; 16,366 | 11,966; 10,600; 13,133 | 0.73 | 0.95 |
| late-bursts: batch | 4,125; 4,937; 3,916 | 4,833; 3,319; 4,520 | 1.10 | 0.89 |
| late-bursts: late batch | 3,694; 3,125; 2,916 | 3,041; 2,569; 3,416 | 0.97 | 1.06 |
| late-bursts: day | 1,225; 1,130; 1,185 | 1,000; 885; 1,040 | 0.84 | 1.14 |
| late-bursts: multi-get of 100 | 13,733; 12,000; 12,900 | 9,400; 8,533; 9,233 | 0.72 | 0.52 |
| late-bursts: latest of 1 | 545; 472; 480 | 465; 402; 487 | 0.97 | 0.78 |
| late-bursts: latest of 500 | 50,300; 45,400; 58,000 | 36,900; 34,000; 38,900 | 0.73 | 0.57 |
| late-bursts: series of 1 days | 833; 793; 900 | 806; 753; 1,026 | 0.97 | 0.95 |
| late-bursts: series of 100 days | 39,000; 41,000; 39,333 | 39,000; 38,000; 47,333 | 0.99 | 0.96 |
| hot-one-version: batch | 4,450; 3,950; 4,280 | 4,990; 3,750; 5,040 | 1.17 | 0.90 |
| hot-one-version: batch, 4 gets and a multi-get | 20,000; 21,240; 23,440 | 14,760; 12,040; 16,320 | 0.69 | 0.58 |
| hot-one-version: get | 409; 513; 556 | 454; 350; 404 | 0.79 | 0.53 |
| hot-one-version: multi-get of 100 | 7,666; 13,000; 13,300 | 3,500; 2,633; 3,033 | 0.23 | 0.19 |
| hot-one-version: page of 100 | 2,030; 3,210; 3,160 | 1,320; 1,130; 1,310 | 0.41 | 0.32 |
| hot-all-versions: batch | 5,730; 4,060; 4,870 | 5,160; 4,260; 4,480 | 0.92 | 1.11 |
| hot-all-versions: batch, 4 gets and a multi-get | 37,880; 92,840; 46,480 | 31,600; 24,160; 24,600 | 0.53 | 0.58 |
| hot-all-versions: get | 652; 657; 685 | 582; 498; 508 | 0.77 | 0.74 |
| hot-all-versions: multi-get of 100 | 30,100; 26,466; 20,266 | 9,333; 6,566; 8,400 | 0.32 | 0.40 |
| hot-all-versions: page of 100 | 12,180; 7,130; 8,330 | 2,860; 2,370; 2,800 | 0.34 | 0.30 |
| hot-one-timestamp: batch | 5,230; 3,540; 4,610 | 3,700; 3,700; 4,340 | 0.80 | 0.92 |
| hot-one-timestamp: batch, 4 gets and a multi-get | 44,760; 26,680; 29,520 | 14,560; 15,360; 16,600 | 0.52 | 0.43 |
| hot-one-timestamp: get | 1,222; 834; 908 | 392; 508; 417 | 0.46 | 0.42 |
| hot-one-timestamp: multi-get of 100 | 25,466; 18,000; 18,900 | 3,133; 3,533; 2,733 | 0.17 | 0.14 |
| hot-one-timestamp: page of 100 | 3,170; 2,200; 2,500 | 1,020; 1,360; 1,160 | 0.46 | 0.54 |
| wide-columns: batch | 3,726; 2,417; 3,955 | 2,827; 3,389; 2,572 | 0.76 | 1.07 |
| wide-columns: whole row | 2,053; 1,053; 1,466 | 1,160; 1,093; 986 | 0.75 | 1.05 |
| wide-columns: last hour | 707; 485; 585 | 395; 485; 365 | 0.68 | 0.72 |
| wide-columns: first cell | 680; 433; 633 | 373; 450; 366 | 0.59 | 0.77 |
| wide-columns: first cells of 100 | 14,133; 12,266; 13,066 | 1,733; 1,466; 1,600 | 0.12 | 0.18 |
| wide-versions: batch | 3,290; 2,288; 4,169 | 3,376; 2,923; 2,906 | 0.89 | 0.92 |
| wide-versions: whole row | 1,453; 893; 1,866 | 826; 1,120; 1,013 | 0.70 | 1.05 |
| wide-versions: last hour | 642; 430; 582 | 480; 522; 602 | 0.90 | 1.11 |
| wide-versions: first cell | 530; 456; 506 | 333; 380; 403 | 0.75 | 0.76 |
| wide-versions: first cells of 100 | 13,066; 11,066; 11,466 | 1,866; 1,466; 1,866 | 0.16 | 0.16 |
| wide-updates: batch | 16,166; 11,000; 12,166 | 10,233; 10,033; 11,433 | 0.84 | 0.86 |
| wide-updates: batch, a whole row and 20 columns of 4 | 22,933; 18,000; 20,533 | 11,400; 13,333; 15,666 | 0.65 | 0.58 |
| wide-updates: whole row | 3,390; 2,470; 3,230 | 2,200; 2,500; 2,520 | 0.77 | 0.87 |
| wide-updates: 20 columns | 2,190; 1,753; 2,210 | 500; 540; 543 | 0.25 | 0.24 |
| purges: batch | 4,594; 3,750; 4,467 | 3,784; 3,854; 3,576 | 0.85 | 0.94 |
| purges: batch of deletes | 2,160; 1,203; 1,466 | 1,126; 864; 1,404 | 0.77 | 1.20 |
| purges: day after deletes | 886; 1,440; 1,206 | 813; 660; 913 | 0.67 | 0.61 |
| purges: table after deletes | 436,666; 365,000; 416,666 | 120,000; 151,666; 136,666 | 0.33 | 0.31 |
| purges: drop of a device | 22,133; 13,066; 18,533 | 16,066; 21,400; 22,800 | 1.15 | 1.61 |
| purges: day after drops | 913; 1,166; 1,073 | 666; 666; 766 | 0.62 | 0.33 |
| purges: table after drops | 200,000; 198,333; 201,666 | 60,000; 71,666; 68,333 | 0.34 | 0.13 |

With TLS, in one such pair of runs, `Latest` of one device went from 301 to 313 and of 500 from 36,100 to 25,000. A series of a day went from 533 to 590, and of 100 days from 25,800 to 27,800. So TLS costs these little.

A drop is dearer than at 5206ee07. It also waits for its tablet's flush, and shares its step with the merges that follow the deletes. The cause was not found.
