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
  curl -sS 127.0.0.1:9090/api/v1/query --data-urlencode "query=$1" | jq -e 'debug | any(.data.result[]; .value[1] != "NaN")'
}
await has_number 'sum(up) == 7'
main_job --cluster tern-data --api bigtable
tern table create readings r # The main job drops its own, and that ends the table's metrics.
tern put readings truck-7 r:speed=61

jq -r '.panels[].targets[]?.expr | gsub("\\$job"; "tern") | gsub("\\$__rate_interval"; "5m")' dashboard.json >queries
jq -r '.templating.list[].query | capture("label_values\\((?<series>.*), job\\)").series' dashboard.json >>queries
[ -s queries ] || fail "the dashboard has no query"
while read -r query; do await has_number "$query"; done <queries
echo "$(wc -l <queries) queries have numbers."
