# Checking the sizing model

## Problem

[The model](../docs/operating/sizing.md) turns unit costs into machines. We set it against runs that it had not seen, and measured what it takes as given.

## Options

**Repair.** A node is in eight volumes, so eight others should rebuild it in an eighth of the time. For 106 MB that made 13 s, and it took 33 to 64.
In the run that we looked into, two volumes held 97% of the node. Writers chose the volume whose nodes had rested longest, and so went round
the same few for ever. We added a random amount to each volume's rest:

| at most, in usual rests | seconds to rebuild | |
| --- | --- | --- |
| none | 62, 33, 64 | |
| a half | 23, 15 | with 12 nodes, one volume still sometimes took 72% of a node |
| **two** | 17, 13 | in a simulation, the fullest node had 4 to 6% over the mean |

**CPU.** Fitted to seven runs, the model was within 4% of two more. It was 43% under a third, in which calls shared syncs: in all seven the
two had risen together, and the fit had given the calls' cost to the syncs. That run is now among those fitted to.

**An idle tablet** with 11 files took 7,600 bytes. A third was spare room in its list of slices, and without that it takes 5,200. The cost is
mostly by the slice, so a tablet whose keys only grow, which may be left with 32, will be over the 8 KiB allowed. We did not measure one.

**Indexes** needed no change. They were already fetched piece by piece, and old sections passed over by their footers (013).

## Choice

Two rests of chance, and the model as refitted. It takes the largest volume to be 18% of a node.

## Wrong guesses

That even load on nodes meant even volumes. 024 left that unmeasured.
