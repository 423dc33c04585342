# B161: renewing certificates locked clients out, or made a new authority unannounced

## How it showed

A machine's certificate was made for a name and an IP address, and renewed by the name alone. The nodes took it up, though they advertised the address, and every new client failed.

`tern certs` in the wrong folder made a new authority, and printed what a renewal prints. The node logged an error, the status asked for nobody, and the node failed at its next start.

## Cause

The command had no memory of a machine's names. A node checked its address against the certificate only at its start, and only its log heard of a file that it refused.

## Fix

- A renewal keeps the names of the certificate in that machine's folder, or else of the only one that has its first name. `--only` drops them.
- A node refuses a certificate that lacks an address that it advertises, its etcd's included.
- The command says when it has made an authority. It does not refuse, since scripts rely on the first run to make one.
- Every 2 s a node checks both files. While it could not start with them, it keeps a leased key `complaints/LEASE`, which the status shows. One mechanism serves all three roles, and costs etcd nothing while all is well.

## Test

`certs.TestARenewalFindsAMachinesEarlierNames`, `certs.TestACertificateThatLacksTheNodesAddressIsNotTakenUp` and `e2e.TestARenewalInTheWrongFolderIsToldOfUntilItIsMended`.

## Cost

One more read of etcd for each status, and the check of one signature every 2 s on a node with TLS. A node cannot know the other names by which clients reach it, so only the command guards those.
