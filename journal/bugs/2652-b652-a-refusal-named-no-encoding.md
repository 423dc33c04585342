# B652: the refusal of a compressed request named no encoding

## How it showed

A call with `grpc-encoding: gzip` got `UNIMPLEMENTED` without `grpc-accept-encoding`, which gRPC's specification of compression requires. No client was seen to suffer.

## Cause

The gateway's own gRPC layer never sent that header.

## Fix

Every `UNIMPLEMENTED` that ends a call has `grpc-accept-encoding: identity`.

## Test

The check of a compressed request in `admission/server_test.go`.

## Cost

None.
