# B163: a bucket with versioning never got its room back

## How it showed

After a drop, the status showed 0 B and asked for nobody, while the store held 30 MiB for a table of 7 MiB. The manual seemed to forbid the remedy.

## Cause

A delete that names no version only hides an object. The store says so in its answer, which nothing read.

## Fix

The leader notes whether its last delete left a marker. Each mark deletes an object, so that is known within a round of the start. If so, it reads the bucket's versioning and rules,
and the status asks for a person unless a rule expires noncurrent versions under its prefix, or versioning is suspended.

To delete the versions was rejected: they are the owner's guard against a mistake, such as a clone's deletes. A note that always stands was rejected too, since nobody could clear it.

## Test

`clustertest.TestTheStatusAsksForARuleWhileABucketKeepsWhatIsDeleted`. The versioning is real, and the rules are answers of the proxy. No store that applies rules was tried.

## Cost

Two more requests in each `--collect-every`, only with versioning, and two more rights for the masters' keys.
