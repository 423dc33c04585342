{{/* Refuses values that would take nodes with data from the running .sets, as those of an upgrade that forgot them would. */}}
{{- define "tern.guard" }}
{{- $values := .root.Values }}
{{- $zones := $values.zones | toStrings | default (list "") }}
{{- range $set := .sets }}
{{- $labels := $set.metadata.labels | default dict }}
{{- if and (eq (get $labels "app.kubernetes.io/name") "tern") (eq (get $labels "app.kubernetes.io/instance") $.root.Release.Name) }}
{{- $role := get $labels "app.kubernetes.io/component" }}
{{- $harm := "" }}
{{- if and (eq $role "master") (ne (int $set.spec.replicas) (int $values.master.replicas)) }}
{{- $harm = "change the number of masters" }}
{{- else if and (eq $role "store") (not (has (get $labels "topology.kubernetes.io/zone") $zones)) }}
{{- $harm = "remove every storage node, since zones has changed," }}
{{- else if and (eq $role "store") (gt (sub $set.spec.replicas $values.store.replicas) 1) }}
{{- $harm = "remove more than one storage node" }}
{{- end }}
{{- if $harm }}{{ fail (printf "this would %s in %s: give the values of the install, as --reuse-values does" $harm $set.metadata.name) }}{{ end }}
{{- end }}
{{- end }}
{{- end }}
