# B596: an import resumed in another cluster

## How it showed

An independent test of the clients interrupted an import, deleted the cluster's folder, made the table again and resumed. It succeeded without the first run's rows.

## Cause

The progress file named the table by its ID, which is a revision of etcd. New clusters often give the same.

## Fix

The progress of an import or an export names the cluster too. A file that names none is believed, as before.

## Test

`transfer.TestBugProgressOfAnotherClusterOrWithNoBytesIsBelieved`, and `e2e.TestImportAndExportResume` for the command.

## Cost

One more call at the start. Clusters of version 3 and later answer it. No command talks to earlier ones, nor did those of 0.1.0.
