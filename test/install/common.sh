# What the checks share. They run in /tmp, and every process ends with the check.

trap '[ $? = 0 ] || tail -n 30 /tmp/*.log' EXIT

fail() { echo "FAIL: $*" >&2; exit 1; }

# await COMMAND... repeats it until it succeeds.
await() {
  local deadline=$((SECONDS + 120))
  until "$@" >/tmp/await.log 2>&1; do
    [ $SECONDS -lt $deadline ] || fail "waited in vain for: $*"
    sleep 0.3
  done
}

# block PAGE TEXT prints the first block of code, in a page of the manual, that has the text.
block() {
  awk -v text="$2" '
    /^```/ { if (inside && index(code, text)) { printf "%s", code; found = 1; exit }; inside = !inside; code = ""; next }
    inside { code = code $0 "\n" }
    END { exit !found }' "/kit/docs/$1" || fail "$1 has no block with: $2"
}

version=$(sed -n 's/^appVersion: //p' /kit/helm/Chart.yaml)
check_version() { [[ $(tern version) = "tern $version,"* ]] || fail "the release is $version, and the program says: $(tern version)"; }

# main_job [FLAG...] stores a small fleet's readings while dashboards scan them. It fails on any wrong answer.
main_job() { tern bench fleet --devices 100 --rate 10000 --seconds 3 --idle 0 --tablets 6 "$@"; }

# unpack_archive installs the program from the archive, whose other files it leaves in /tmp.
unpack_archive() {
  tar -xf /kit/dist/tern_*_linux_"$(dpkg --print-architecture)".tar.gz --strip-components 1
  mv tern /usr/bin/
}

# add_host NAME makes a network namespace, which the others reach by that name.
hosts=0
add_host() {
  if [ $((++hosts)) = 1 ]; then
    ip link add switch up type bridge
    ip address add 10.0.0.254/24 dev switch
  fi
  ip netns add "$1"
  ip link add "port$hosts" up master switch type veth peer name eth0 netns "$1"
  on "$1" sh -ec "ip address add 10.0.0.$hosts/24 dev eth0; ip link set eth0 up; ip link set lo up"
  echo "10.0.0.$hosts $1" >>/etc/hosts
}
echo '127.0.0.1 localhost' "$(hostname)" >/etc/hosts

# on HOST COMMAND... runs it there.
on() { nsenter --net="/run/netns/$1" "${@:2}"; }
