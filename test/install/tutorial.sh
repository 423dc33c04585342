# Runs the tutorial's commands as they are written, as an ordinary user, and opens its link in a browser.
# The broker's packages are installed already, since this machine reaches no network.

page=/kit/docs/using/tutorial.md
useradd --create-home reader
echo 'reader ALL=(ALL) NOPASSWD: ALL' >/etc/sudoers.d/reader
cp /kit/dist/*.deb ~reader

# A command keeps running if the text before it says what to wait for.
awk '
  match($0, /wait for `[^`]*/) { print substr($0, RSTART + 10, RLENGTH - 10) >("ready" n + 1) }
  /^```/ { if (inside = !inside) n++; next }
  inside { print >("command" n) }' $page
[ "$(echo command*)" = "$(echo command{1..5})" ] || fail "the tutorial must have five commands"

type_in() { runuser -u reader -- env -C ~reader bash -eo pipefail "/tmp/command$1" >"$1.log" 2>&1; }
for n in {1..5}; do
  if [ -e "ready$n" ]; then
    type_in "$n" &
    await grep -Ff "ready$n" "$n.log"
  else
    type_in "$n"
  fi
  if [ "$n" = 1 ]; then # In place of systemd.
    install -d -o mosquitto /run/mosquitto
    mosquitto -c /etc/mosquitto/mosquitto.conf >mosquitto.log 2>&1 &
    await mosquitto_pub -t probe -n
  fi
done

link=$(grep -o 'http://[^>]*#plot[^>]*' $page)
has_every_reading() {
  curl -sf "${link/\#/api/}" | jq -e '[.lines[] | [.column, ([.points[][1]] | add)]] | debug == [["r:fuel", 720], ["r:speed", 720]]'
}
await has_every_reading

# Chromium's sandbox does not work in a chroot.
runuser -u reader -- chromium --headless --no-sandbox --disable-gpu --disable-background-networking --virtual-time-budget=3000 \
  --dump-dom "$link" >page.html 2>chromium.log
for column in fuel speed; do grep -o "r:$column: 720 readings" page.html || fail "the console has no plot of $column"; done
