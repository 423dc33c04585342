# Starts a cluster from the commands that the chart renders. Each pod has a network namespace, and a read-only
# root with only the program and its mounts. The cluster runs the main job, and must keep a row through a restart of every pod.

unpack_archive
cp /usr/bin/tern program # For hard links.
helm template tern /kit/helm -n tern --set image=tern --set 'init.instances={fleet}' | yq -s 'map(values)' >objects.json

block operating/kubernetes.md 'tern certs' >step
. ./step

# Each pod's spec goes to pods/NAME, with its name in DNS as .host.
mkdir pods
jq -c '.[] | select(.spec.template) | . as $set
  | (if .kind == "Job" then .metadata.name else "\(.metadata.name)-\(range(.spec.replicas))" end) as $name
  | .spec.template.spec + {name: $name, host: "\($name).\($set.spec.serviceName // "job").tern.svc"}' objects.json |
  while read -r spec; do echo "$spec" >"pods/$(jq -r .name <<<"$spec")"; done

# of POD FILTER
of() { jq -r "$2" "pods/$1"; }

# make_root POD
make_root() {
  local root=roots/$1 volume path
  mkdir -p "$root"/{usr/bin,etc,proc,dev,sys}
  ln program "$root/usr/bin/tern"
  cp /etc/hosts "$root/etc"
  of "$1" '.containers[0].volumeMounts[] | "\(.name) \(.mountPath)"' >mounts
  while read -r volume path; do mkdir -p "$root$path"; done <mounts
  mount --bind -o ro "$root" "$root"
  for path in proc dev sys; do mount --rbind "/$path" "$root/$path"; done
  local group
  group=$(of "$1" .securityContext.fsGroup)
  install -d -g "$group" -m 2775 "volumes/$1/data"
  install -D -g "$group" -m "$(printf %o "$(of "$1" '.volumes[0].secret.defaultMode')")" -t "volumes/$1/certs" tern-certs/tern.tern.svc/*
  while read -r volume path; do mount --bind "volumes/$1/$volume" "$root$path"; done <mounts
}

# become POD [ARGUMENT...] replaces the shell with the pod's container. Arguments replace its own, as with kubectl exec.
become() {
  local variables arguments=("${@:2}") v
  mapfile -t variables < <(of "$1" '{"metadata.name": .name} as $fields | .containers[0].env[]
    | "\(.name)=\(.value // $fields[.valueFrom.fieldRef.fieldPath])"')
  [ $# -gt 1 ] || mapfile -t arguments < <(of "$1" '.containers[0].args[]')
  for v in "${variables[@]}"; do arguments=("${arguments[@]//"\$(${v%%=*})"/${v#*=}}"); done
  exec nsenter --net="/run/netns/$(of "$1" .host)" env -i "${variables[@]}" \
    /usr/sbin/chroot --userspec "$(of "$1" '.securityContext | "\(.runAsUser):\(.runAsGroup)"')" "roots/$1" /usr/bin/tern "${arguments[@]}"
}

is_live() { (: <>"$(of "$1" '"/dev/tcp/\(.host)/\(.containers[0].livenessProbe.tcpSocket.port)"')"); }

# As a kubelet does, it neither shows a certificate nor checks one.
is_ready() { curl -fsSk "$(of "$1" '.host as $host | .containers[0].readinessProbe.httpGet | "\(.scheme)://\($host):\(.port)\(.path)"')"; }

nodes=(tern-{master,store,server}-{0..2})
start_nodes() {
  pids=()
  for pod in "${nodes[@]}"; do
    become "$pod" >>"$pod.log" 2>&1 &
    pids+=($!)
  done
}

for pod in "${nodes[@]}" tern-{init,rollback}; do add_host "$(of "$pod" .host)"; done
for pod in "${nodes[@]}" tern-{init,rollback}; do make_root "$pod"; done
start_nodes
for pod in "${nodes[@]}"; do
  await is_live "$pod"
  if is_ready "$pod" 2>/dev/null; then fail "$pod is ready before the cluster is founded"; fi
done
(become tern-init)
for pod in "${nodes[@]}"; do await is_ready "$pod"; done

(become tern-master-0 token create ops --admin '*') >ops.token
export TERN_MASTERS=tern-master-0.tern-nodes.tern.svc:7001 TERN_CA=tern-certs/ca.crt TERN_TOKEN_FILE=ops.token
tern instance list | grep -w fleet
main_job --masters $TERN_MASTERS
tern table create kept r
tern put kept truck-7 r:state=parked
(become tern-server-0 safe-to-stop tern-store-0 --wait 2m)
(become tern-rollback)
if (become tern-rollback safe-to-keep-only tern-store-{0,1}) 2>rollback.log; then fail "a rollback may remove a storage node"; fi
grep tern-store-2 rollback.log

kill -KILL "${pids[@]}"
wait "${pids[@]}" 2>/dev/null || true
start_nodes
for pod in "${nodes[@]}"; do await is_ready "$pod"; done
if (become tern-init) 2>init.log; then fail "a second tern init was not refused"; fi
grep 'already belongs to cluster' init.log
tern check --wait 2m
tern get kept truck-7 | grep parked
