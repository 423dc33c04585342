{{- $zones := .Values.zones | toStrings | uniq }}
{{- if eq (mod .Values.master.replicas 2) 0 }}{{ fail "master.replicas must be odd" }}{{ end }}
{{- if lt (len $zones | default (int .Values.store.replicas)) 3 }}
{{- fail "three copies need three failure domains: name three zones, or none and three store.replicas" }}
{{- end }}
{{- include "tern.guard" (dict "root" . "sets" (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items) }}
{{- $etcd := include "tern.masters" (dict "root" . "port" 7021) | print "--etcd=" }}
{{- $peers := include "tern.masters" (dict "root" . "port" 7031 "named" true) | print "--peers=" }}

{{- $args := list "--dir=/var/lib/tern/master" "--etcd-listen=:7021" "--peer-listen=:7031" $peers }}
{{- include "tern.nodes" (dict "root" . "role" "master" "port" 7001 "http" 7011 "args" $args) }}

{{- range $zone := $zones | default (list "") }}
{{- $args = list "--dir=/var/lib/tern/store" ($zone | default "$(POD)" | print "--domain=") $etcd }}
{{- include "tern.nodes" (dict "root" $ "role" "store" "zone" $zone "port" 7301 "http" 7401 "args" $args) }}
{{- end }}

{{- include "tern.nodes" (dict "root" . "role" "server" "port" 7101 "http" 7201 "args" (list "--bigtable=:8086" "--stay-down-file=/var/lib/tern/stay-down" $etcd)) }}
