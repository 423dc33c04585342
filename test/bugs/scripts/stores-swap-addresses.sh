#!/bin/bash
# Two storage nodes restart and get each other's IP addresses, as pods can. The other nodes' DNS has the old addresses for 15 s more.
# They must find the right storage nodes once their names are right (B157). Needs root and ip.
set -u
unshare --net true || exit 2
if [ -z "${W-}" ]; then
	TERN=$(realpath "${1:?usage: $0 PATH-OF-TERN}"); W=$(mktemp -d); export TERN W; trap 'rm -rf "$W"' EXIT
	timeout -s KILL 900 unshare --net --mount --pid --fork --kill-child --mount-proc bash "$(realpath "$0")" "$@"; exit
fi
cd "$W"; ip link set lo up; echo '127.0.0.1 localhost' >hosts; mount --bind hosts /etc/hosts; mount --bind /dev/null /etc/resolv.conf; declare -A PID

dns() { printf '127.0.0.%s\n' '1 localhost' "$1 s1" "$2 s2" '23 s3' >hosts; }
store() { "$TERN" store --name $1 --domain $1 --dir $1 --listen 127.0.0.$2:7301 --advertise $1 --http 127.0.0.$2:7401 >>$1.log 2>&1 & PID[$1]=$!; }
dns 21 22; "$TERN" master --dir m >m.log 2>&1 &
store s1 21; store s2 22; store s3 23
"$TERN" server --name v --cache-bytes 64MiB >v.log 2>&1 &
"$TERN" init >/dev/null && "$TERN" table create t r >/dev/null && "$TERN" put t before r:v=1 >/dev/null || exit 2
kill -KILL ${PID[s1]} ${PID[s2]}; wait ${PID[s1]} ${PID[s2]} 2>/dev/null
store s1 22; store s2 21
sleep 15; dns 22 21; echo "the names are right again"; began=$SECONDS
works() { "$TERN" put t after r:v=1 --timeout 5s && "$TERN" flush t --timeout 5s && "$TERN" table list --timeout 5s && "$TERN" status --all >status && ! grep -q DOWN status; }
while ((SECONDS - began < ${WAIT:-90})); do
	works >last 2>&1 && { echo "the cluster worked after $((SECONDS - began)) s"; "$TERN" get t before >/dev/null; exit; }; sleep 1
done
echo "the cluster still does not work after $((SECONDS - began)) s"; cat last; "$TERN" status; exit 1
