# B911: `tern tail` glued a change to half a line

## How it showed

With the example of its help, `tern tail --json >>changes.jsonl`, on a file that ended within a line, as a full disk or a kill can leave it. The next run's first change joined that line, so a reader of lines could not parse it.
If that change was the one that had been torn, no sound line had it.

## Cause

The bookmark was right, but nothing looked at the file's end.

## Fix

The command first reads the end of its output, if that is a file. It cuts off half a change, which lies after the bookmark, and ends any other line. Only ending the line would leave one that stops `jq` for good.

## Test

`e2e.TestTailPrintsEachChangeOnceToWhoeverMayReadTheTable`.

## Cost

The file is read back through `/dev/stdout`. Where that is not allowed, it stays as it is.
