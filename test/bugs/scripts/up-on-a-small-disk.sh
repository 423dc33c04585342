#!/bin/bash
# up-on-a-small-disk.sh TERN: `tern up` has a file system of 300 MiB, and is sent a row of 27% of its free room. A refusal would be right.
# It is then restarted. It needs root, and mounts a tmpfs in a namespace of its own.
# Exits with 1 if the table cannot be recovered for want of room, 0 if it serves, and 2 if it could not judge.
if [ -z "${IN_NAMESPACE:-}" ]; then
  unshare -m true || exit 2
  IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
fi
source "$(dirname "$0")/cluster.bash"
mkdir data
mount -t tmpfs -o size=300M tmpfs data || cannot "no tmpfs can be mounted"
trap 'stop; umount -l "$work/data"; rm -rf "$work"' EXIT
start --servers 3
must table create t f
must put t small f:q=1
free=$(df --output=avail -B1 data | tail -1)
{
  printf 'key,f:q\nlarge,'
  base64 -w0 /dev/urandom | head -c $((free * 27 / 100))
  echo
} >large.csv
timeout 30 "$tern" import t large.csv
sleep 12
stop
rm -f "$TERN_CLUSTER"
"$tern" up --dir "$work/data" --port 0 >up.log 2>&1 &
cluster=$!
for ((end = SECONDS + 70; SECONDS < end; )); do
  "$tern" get t small --timeout 5s >last.log 2>&1 && exit 0
  sleep 1
done
grep -h -m1 -E 'no space left|is full' up.log data/logs/*.log || cannot "the table is unserved for another reason: $(cat last.log)"
exit 1
