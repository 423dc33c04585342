# B281: Masters that waited over new disks refused forget-disk

## How it showed

An independent test of disks restarted a cluster with one unconfirmed folder and one empty. Nothing was served, and `forget-disk` failed.

## Cause

A waiting master took only `forget-store` and `confirm-recovery`.

## Fix

It takes `forget-disk` as it does `forget-store` (B236), and names it. The folder is confirmed when the vote ends, or as its node joins.

## Test

`accidents.TestBugWaitingMastersActOnARefusedOrderAndRefuseTheRightOne`.

## Cost

A field in a vote and one in a node's record, which earlier versions ignore. If volumes still wait for the earlier disks, the status asks for the command once more.
