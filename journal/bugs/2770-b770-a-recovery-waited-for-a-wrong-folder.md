# B770: a recovery waited for a witness's wrong folder

## How it showed

[The check of the witnesses](../1225-the-check-of-witnesses-and-former-members.md) found it. Two storage nodes ran on wrong folders, and all machines then restarted on their own disks. Tablets waited for a folder that the guarantees allow to be thrown away. All 25 trials, with four to six nodes, did so.

## Cause

Since B671 a segment could name a witness on an unconfirmed folder while a holder was on one too. When both went back, the seal lacked that holder's copy, and so needed the witness's notes.

## Fix

Such a witness is named only if every holder's folder is confirmed. Once all nodes are back on their own disks, the seal of that segment lacks no copy, and asks no witness.

## Test

`sim.TestBugARecoveryWaitsForTheWrongFolderOfAWitness`.

## Cost

With two unconfirmed folders and few nodes, a segment may lack a witness, as before B671.
