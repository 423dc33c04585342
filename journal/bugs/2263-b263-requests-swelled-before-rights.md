# B263: requests swelled to gigabytes before rights were judged

## How it showed

An independent test of limits and rights found it. Tokens with no right on the table took a server over 2 GiB, by patterns of 400 bytes or by an update mask that repeated one path, and a master over 1 GiB by the cuts of `create-table`.

## Cause

The gateway compiled filters with no account, and made a change for each path of a mask before it counted them. Cuts were unpacked, at 24 bytes each, while the request was decoded.

## Fix

A filter is checked within the gateway's budget for memory, and rights are judged before it takes any of that. Large admin requests are judged before they are decoded, changes are counted first, and a repeated path counts once. Cuts stay packed until the table's name is reserved.

Not compiling at the gateway would be simpler, but a read of no rows reaches no server, and must still refuse a bad pattern.

## Test

`TestAGatewayJudgesRightsBeforeCostlyWork`, `TestAModificationMakesFewChanges` and `TestCutsDoNotSwellWhenTheyAreDecoded`.

## Cost

A call with a very large pattern can be refused as busy. The bytes on the wire are the same.
