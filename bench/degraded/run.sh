#!/usr/bin/env bash
# Times a lone client's writes inside the server: with all storage nodes up, in the first seconds after one failure domain
# of three has gone, and once that is known. It takes the default ports. Give TMPDIR a real disk. Needs curl.
#
#	run.sh PATH-OF-TERN STORAGE-NODES STOP|KILL
set -eu
tern=$(realpath "$1") nodes=$2 signal=$3 work=$(mktemp -d) zone=()
cd "$work"
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
exec 3>&2 2>shell.log # The shell reports each process that is killed.

"$tern" master --dir master >master.log 2>&1 &
"$tern" server --cache-bytes 64MiB >server.log 2>&1 &
for i in $(seq "$nodes"); do
	GOMAXPROCS=2 "$tern" store --name "s$i" --domain "z$((i % 3))" --dir "s$i" --listen "127.0.1.$i:7301" --http "127.0.1.$i:7401" >"s$i.log" 2>&1 &
	((i % 3)) || zone+=($!)
done
{ "$tern" init && "$tern" table create t r && sleep 5 && "$tern" put t k r:v=1; } >/dev/null 2>&3

totals() { curl -s --noproxy '*' http://127.0.0.1:7201/metrics | awk '/^tern_call_seconds_(sum|count){method="write"}/ {printf "%s ", $2}'; }
# mean sends a line every 5 ms or so, for some seconds, and prints the milliseconds that a write took.
mean() {
	local before end=$((${EPOCHREALTIME/./} + $1 * 1000000))
	before=$(totals)
	{
		echo key,r:v
		while ((${EPOCHREALTIME/./} < end)); do echo "k$RANDOM,1" && sleep .004; done
	} | "$tern" import t - --format csv >/dev/null
	echo "$before $(totals)" | awk '{printf "%.2f", 1000 * ($3 - $1) / ($4 - $2)}'
}
healthy=$(mean 5)
kill "-$signal" "${zone[@]}"
first=$(mean 2)
sleep 6
echo "$nodes storage nodes, SIG$signal: a write takes $healthy ms with all, $first ms in the first 2 s, and $(mean 5) ms from 8 s on"
