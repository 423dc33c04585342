# B259: Silent connections ended a master

## How it showed

An independent test of limits held 4,500 connections to a master that could open 4,096 files. etcd failed to open one, which it takes for fatal.

## Cause

Each port's budget of connections was a constant. etcd's ports without TLS, and a bridge's for metrics, had none.

## Fix

`budget.Connections` shrinks every port's budget with the limit on files, so that a fifth stays free. Those three ports close silent connections for more.

## Test

`e2e.TestBugSilentConnectionsUseUpANodesFiles`, at every port of every role.

## Cost

None with 16,384 files or more.
