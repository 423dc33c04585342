# Has Prometheus scrape a secure cluster under the main job, and asks it every query of the dashboard. Each must give a number.

unpack_archive
tern up --secure >up.log 2>&1 &
await grep 'Tern is serving' up.log
tern token create prometheus --monitor --out token
jq '{global: {scrape_interval: "1s"}, rule_files: ["alerts.yml"], scrape_configs: [{
  job_name: "tern", scheme: "https", tls_config: {ca_file: .ca}, authorization: {credentials_file: "token"},
  static_configs: [{targets: [.nodes[].http]}]}]}' tern-data/cluster.json >prometheus.yml
prometheus --config.file prometheus.yml --storage.tsdb.path metrics --web.listen-address 127.0.0.1:9090 >prometheus.log 2>&1 &

has_number() {
  curl -sS 127.0.0.1:9090/api/v1/query --data-urlencode "query=$1" | jq -e 'debug | any(.data.result[]; .value[1] | test("NaN|Inf") | not)'
}
await has_number 'sum(up) == 7'
main_job --cluster tern-data
tern table create readings r # The main job drops its own, and that ends the table's metrics.

as_admin() { curl -sS --cacert tern-data/certs/ca.crt -H "Authorization: Bearer $(cat tern-data/admin.token)" "$@"; }

# A rate needs counters that rise between two scrapes, so each try makes a write, and a ReadRows of the Bigtable API.
has_number_with_traffic() {
  rm -f rows && tern put readings truck-7 r:speed=61 &&
    printf '\0\0\0\0\x28\x0a\x26projects/p/instances/i/tables/readings' |
    as_admin --http2 -H 'Content-Type: application/grpc' --data-binary @- -o rows https://127.0.0.1:8086/google.bigtable.v2.Bigtable/ReadRows &&
    grep -q truck-7 rows && has_number "$1"
}

jq -r '.panels[].targets[]?.expr | gsub("\\$job"; "tern") | gsub("\\$__rate_interval"; "5m")' dashboard.json >queries
jq -r '.templating.list[].query | capture("label_values\\((?<series>.*), job\\)").series' dashboard.json >>queries
[ -s queries ] || fail "the dashboard has no query"
while read -r query; do await has_number_with_traffic "$query"; done <queries
echo "$(wc -l <queries) queries have numbers."
