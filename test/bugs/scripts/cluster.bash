# Sourced by the scripts that use `tern up`. It gives them a folder to work in, and start, stop, must and cannot.
set -u
tern=$(readlink -f "${1:?give the path of the tern program}")
work=$(mktemp -d)
cluster=
stop() { [ -z "$cluster" ] || { kill "$cluster" 2>/dev/null; wait "$cluster" 2>/dev/null; }; cluster=; }
trap 'stop; rm -rf "$work"' EXIT
cannot() { echo "CANNOT JUDGE: $*"; exit 2; }
cd "$work" || exit 2
unset TERN_MASTERS
export TERN_CLUSTER=$work/data/cluster.json
start() {
  "$tern" up --dir "$work/data" --port 0 "$@" >up.log 2>&1 &
  cluster=$!
  for _ in $(seq 600); do [ -f "$TERN_CLUSTER" ] && return; sleep 0.1; done
  cannot "the cluster did not start: $(cat up.log)"
}
must() { "$tern" "$@" >last.log 2>&1 || cannot "tern $*: $(cat last.log)"; }
