{{- define "tern.labels" -}}
app.kubernetes.io/name: tern
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* A pod's name in DNS is its own, a dot, and this. */}}
{{- define "tern.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Every master's address at .port, with commas between. With .named, each is NAME=ADDRESS. */}}
{{- define "tern.masters" -}}
{{- range $i := until (int .root.Values.master.replicas) }}
{{- $name := printf "%s-master-%d" $.root.Release.Name $i }}
{{- if $i }},{{ end }}{{ if $.named }}{{ $name }}={{ end }}{{ $name }}.{{ include "tern.domain" $.root }}:{{ $.port }}
{{- end }}
{{- end }}

{{/* What the spec of every pod has. It ends inside volumes. */}}
{{- define "tern.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false # Their variables could begin with TERN_, and be taken for flags.
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: certs
    secret:
      secretName: {{ .Values.certsSecret | default (printf "%s-certs" .Release.Name) | quote }}
      defaultMode: 288 # 0440
{{- end }}

{{/* What every container has. It ends inside env, whose variables also serve the commands of kubectl exec. */}}
{{- define "tern.container" -}}
image: {{ required "set image to the one that you built from deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
envFrom: {{ toJson .Values.envFrom }}
env:
  - {name: TERN_CERTS, value: /etc/tern/certs}
  - {name: TERN_MASTERS, value: {{ include "tern.masters" (dict "root" . "port" 7001) | quote }}}
{{- end }}
