# The parts of a batch keep step

## Problem

A surge of native batches was answered at 62 to 98% of the capacity ([1430](1430-record-of-surges-and-calm-cost.md)). The loss is real work, and no fault of the capacity's trial.
In one run at twice a capacity of 834,000, 4,446,000 readings were answered in 6 s, and 554,000 more were stored for batches that failed. Together that is 833,000 a second.
Those batches had failed for one server's third, which was never sent.

The model of [1320](1320-a-window-and-a-line-that-sheds.md) gave 1.00, because its servers were exactly alike. With each up to 30% slower or quicker for half a second at a time, it shows the same loss.
A client's quicker line runs ahead. It serves batches that the slower has dropped, or favours more of them there than that can ever send. Its server meanwhile refuses other clients the parts that their batches lack.

## Options

1. A batch that one line has dropped is dropped by the others that have a backlog.
2. A part's fellows are favoured as soon as its line has a backlog, and not only once it sheds.
3. A new batch is dropped if one of its lines is behind with favoured parts.
4. A line with a backlog begins no batch while another line of that batch is behind with favoured parts.

The share of the capacity that is answered in time, in the uneven model, at twice and five times for 6 s. Each is the mean of four seeds, half of them with merged calls. The slowest server of the moment bounds it below 1.

| options | 8 clients, 3 servers | 8 and 10 | 100 and 3 | 8 and 3: back after, s |
| --- | --- | --- | --- | --- |
| none | 0.88, 0.83 | 0.72, 0.70 | 0.68, 0.66 | 1.8, 1.9 |
| 1 | 0.89, 0.84 | 0.73, 0.70 | 0.71, 0.66 | 1.9, 2.1 |
| 2 | 0.88, 0.83 | 0.66, 0.68 | 0.68, 0.67 | 2.1, 2.0 |
| 3 | 0.88, 0.87 | 0.75, 0.76 | 0.77, 0.74 | 1.0, 0.9 |
| 4 | 0.91, 0.89 | 0.77, 0.79 | 0.74, 0.78 | 1.5, 1.7 |
| 1, 2 and 3 | 0.93, 0.94 | 0.81, 0.76 | 0.83, 0.79 | 1.3, 1.3 |
| 2 and 4 | 0.95, 0.92 | 0.85, 0.84 | 0.91, 0.86 | 1.7, 1.6 |
| 1, 2 and 4 | 0.98, 0.97 | 0.88, 0.86 | 0.94, 0.87 | 1.8, 1.3 |
| **the same as built** | 0.97, 0.96 | 0.85, 0.86 | 0.81, 0.85 | 1.3, 1.2 |

The trials looked into the other lines directly. As built, a line publishes its lag, which needs no second lock, and the lag lapses a second after its server's last answer.

## Choice

1, 2 and 4. A line with no backlog is never held, nor by a server that stands still, nor for a gateway's single writes. [1533](1533-record-of-recoveries-and-surges.md) has real runs.

## Cost

While two servers both have a backlog, the quicker takes a batch's rows at the pace of the slower. A caller that sends only the failed rows again had some use of those.
With one client nothing is gained, since nobody takes the share that it leaves: 0.92 and 0.96 became 0.88 and 0.96.

## Wrong guess

That shedding outlasts a stall because the calls that met the stall count as misses. A rule that left those out was built and removed. In the model, with 600 to 2,000 callers that wait and stalls of 2.3 to 3.8 s,
no call made afterwards failed in 17 cases of 18, with the rule or without. So the model does not show that fault, and it is not mended.
