# B439: after a recovery that lost nothing, an uncommitted change voided the saved records

## How it showed

An independent test of the operator's tools repeated [B362](2362-b362-uncommitted-change-voided-the-copies.md), but the other masters went on by `--accept-loss`. A later recovery from the first leader's folder lost a table.

## Cause

Every accepted loss was taken to have given up something that the folder might have.

## Fix

A recovery notes of each timeline that it takes from a copy whether a voter had a stamp beyond its end. If none had, what another folder has beyond that was never acknowledged. If one had, the folder decides, as before.

## Test

`snapshot.TestBugARecoveryThatLostNothingVoidsTheCopies`.

## Cost

A field in the list of restored timelines.
