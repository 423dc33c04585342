# Installs the Debian package, sets up the three machines of operations.md, and runs the main job there.
# No systemd runs here, so start_unit starts each node as the installed unit describes it.

(cd /kit/dist && sha256sum --check SHA256SUMS)
package=$(echo /kit/dist/tern_*_"$(dpkg --print-architecture)".deb)
dpkg --install "$package"
check_version
[ "$(dpkg-query --show --showformat '${Version}' tern)" = "$version" ] || fail "the package's version is not $version"
[ "$(stat -c %a /etc/tern/tern.env)" = 600 ] || fail "others can read the flags"

unit=/usr/lib/systemd/system/tern@.service
systemd-analyze verify tern@{master,store,server}.service

# setting ROLE KEY
setting() { sed -n "s/%i/$1/g; s/^$2=//p" $unit; }

# start_unit HOST ROLE gives the node that host's own /etc/tern and /var/lib/tern.
start_unit() {
  install -d -o "$(setting "$2" User)" "$1/lib/$(setting "$2" StateDirectory)"
  on "$1" unshare --mount bash -ec "
    mount --bind $1/etc /etc/tern
    mount --bind $1/lib /var/lib
    exec setpriv --no-new-privs --reuid $(setting "$2" User) --regid tern --clear-groups \
      env -C / $(setting "$2" Environment) \$(cat $(setting "$2" EnvironmentFile)) $(setting "$2" ExecStart)" >"$2-$1.log" 2>&1 &
}

# follow TEXT [LINE] runs the block of the page that has the text, from that line on.
follow() {
  block operating/operations.md "$1" | tail -n "+${2:-1}" >/tmp/step
  . /tmp/step
}

follow A=db1
tern certs "$A" "$B" "$C"
for ME in "$A" "$B" "$C"; do
  add_host "$ME"
  mkdir "$ME"
  cp -r "tern-certs/$ME" "$ME/certs"
  (cd "$ME" && follow 'cat > /etc/tern/tern.env' 4) # The package replaces the first three lines.
  cp -a /etc/tern "$ME/etc"
done
for host in "$A" "$B" "$C"; do
  for role in master store server; do start_unit "$host" $role; done
done
follow 'tern init'
follow 'export TERN_MASTERS'
main_job --masters "$TERN_MASTERS"

dpkg --install "$package"
grep -q TERN_MASTER_PEERS /etc/tern/tern.env || fail "a second installation replaced the flags"
tern get readings 'truck-7#0001' | grep -w 61

dpkg --remove tern
[[ ! -e /usr/bin/tern && -e /etc/tern/tern.env ]] || fail "a removal must take the program, and leave the flags"
install -D -o tern /dev/null /var/lib/tern/store/kept
dpkg --purge tern
[[ $(stat -c %U /var/lib/tern/store/kept) = tern && -e /etc/tern/certs/node.pem ]] || fail "a purge took the data, its user or the certificate"
grep -q TERN_MASTER_PEERS /etc/tern/tern.env || fail "a purge took the flags, without which the data does not start"

# Over an installation by hand, it asks nothing, and names the program that would hide its own.
install -D /dev/null /usr/local/bin/tern
dpkg --install "$package" </dev/null 2>&1 | grep '/usr/local/bin/tern is used'
grep -q TERN_MASTER_PEERS /etc/tern/tern.env || fail "the package replaced flags that were there before it"
