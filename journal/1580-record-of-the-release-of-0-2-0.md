# The release of 0.2.0

## Upgrades by the changelog's steps

A script typed the steps on a cluster of real processes: three masters, three servers and three storage nodes, with TLS, under `tern up`. The new program came out of the Debian package.
The cluster had 200,000 imported rows with a dropped range, a bridge each from Kafka and mosquitto, a dead letter, a row that was deleted after its message, a backup, a copy of that, and an off-site copy in versitygw.
300 more messages reached each broker while the cluster was down.

| from | result |
| --- | --- |
| 5206ee07 | All three tables exported the same bytes as before. So did the old backup, its copy and the old off-site point, once restored. The bridges wrote the 300 messages, and the deleted row stayed away. |
| 0.1.0 (57eaad95) | The same, at the second try. At the first the script had given only one bridge's dead letters an age limit, and the other bridge exited and named the command. The step now says that it is for each. |
| 0b853633 | One try, with the first script: the same exports, and its Kafka bridge exited for the same reason. |

For each of the three, a new site was also founded from the off-site copy as the old program had left it, and exported the same bytes. The old command was refused, with the advice to install the new.

Not typed: the steps for `--replaceable-disks`, shared MQTT topics, separators in keys, systemd and the chart, and loading the alerts.

## What CI opens

All are in `test/accidents`, and run the earlier program itself.

| version | tables, backups and copies of backups | its off-site copy | files in a bucket | TLS |
| --- | --- | --- | --- | --- |
| 1, 2 | after a crash, after a stop, and with the upgrade killed at every step | it had none | yes | yes |
| 3 | after a crash, and in the middle of a roll | it had none | no | no |
| 4, 5 | after a crash, and in the middle of a roll | `offsite restore` | no | no |
| 6 | after a crash, after a stop, and with the upgrade killed at every step | `offsite restore` | yes | yes |

No test covers these:

- `tern init --from` of a copy that only an earlier program has written. It was done by hand, above.
- Files that versions 3 to 5 put in a bucket, and tiered tables of any earlier version.
- Pins, or a moved off-site copy, that an earlier program really wrote. The simulation imitates those of 0.1.0.
- The bridges' state from before 5206ee07, and an import that an earlier program began. `test/ingest` upgrades both bridges from 5206ee07, and the tests of imports imitate the progress files of 0.1.0.

## The packages

`deploy/release` built the packages and archives for amd64 and arm64. The checks `package` and `tutorial` of `test/install` passed with the first, outside the checkout.
The README's demo and its first commands worked with the packaged program. Nothing was run on arm64.

## The changelog

It went from 6,800 words to 3,200. The two sections since 0.1.0 are one, whose lines are marked if they concern only 0.1.0. The lists of fixed bugs went, since the journal has each. The steps, the things to check and the changes that break scripts stayed, in fewer words.

## B1004, read again

The fix is right. An unknown drop makes the client cancel its ticket, and nothing sends it again by itself, so no later write is lost. A repeat gets a record of its own.
The test had no mutant, and so nothing showed that it can fail. With the error of the last save ignored, it fails: the drop is acknowledged, and its record is not complete. That is now a mutant.
