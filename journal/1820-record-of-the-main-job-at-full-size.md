# A record: the main job at full size, and where its time goes

## The questions

Written before the machines were started.

One machine holds a tenth of the cluster, and its storage nodes then share one disk. The write path has been redesigned since the last run of 1,000 nodes ([942](942-record-of-a-thousand-nodes-with-relays.md)), and no such run has ever flushed. So only many machines can tell:

1. Where does the time of a batch and of a scan go, with 600 servers, 1.2 million tablets and 2,000 writers, while servers flush and merge?
2. At what load does the cluster break, and does it come back? What do a hot range, a fleet that reconnects and a slow machine do to it?
3. Where does the time go when a machine falls silent, a zone is lost, or all lose power?

The smallest cluster that answers these is that of 942: 61 machines with 434 cores. Its workers were 40% busy at the target rate, so twice the rate needs them all. Eleven small machines prove the scripts first.
