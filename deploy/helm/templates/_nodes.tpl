{{/* The StatefulSet of a .role, or of its part in one .zone. It listens at .port and .http, and takes .args. */}}
{{- define "tern.nodes" }}
{{- $values := index .root.Values .role }}
{{- $name := list .root.Release.Name .role .zone | compact | join "-" }}
{{- $ofRole := merge (dict "app.kubernetes.io/component" .role) (include "tern.labels" .root | fromYaml) }}
{{- $inZone := ternary (dict) (dict "topology.kubernetes.io/zone" .zone) (empty .zone) }}
{{- $labels := merge (dict) $ofRole $inZone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
  {{- if ne .role "server" }}
  annotations: {argocd.argoproj.io/sync-options: Prune=false} # Argo CD renders the chart without a look at what runs.
  {{- end }}
spec:
  serviceName: {{ .root.Release.Name }}-nodes
  replicas: {{ $values.replicas }}
  podManagementPolicy: Parallel # No node is ready until others run.
  updateStrategy: # A node with data restarts only after 'tern safe-to-stop', which Kubernetes cannot ask.
    type: {{ eq .role "server" | ternary "RollingUpdate" "OnDelete" }}
    {{- if eq .role "server" }}
    rollingUpdate: {partition: 0} # Without it, a pod that is deleted during a rollout may return with the old image.
    {{- end }}
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
    spec:
      {{- include "tern.pod" .root | nindent 6 }}
        {{- if eq .role "server" }}
        - {name: data, emptyDir: {}} # It outlives the container, and not the pod.
        {{- end }}
      terminationGracePeriodSeconds: 600 # A server first hands over its tablets.
      nodeSelector: {{ merge (dict) $inZone $values.nodeSelector | toJson }}
      tolerations: {{ toJson $values.tolerations }}
      {{- if ne .role "server" }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ and (eq .role "master") (le (int $values.replicas) (len .root.Values.zones)) | ternary "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
              labelSelector:
                matchLabels: {{ toJson $ofRole }}
      {{- end }}
      {{- if not .zone }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ and (eq .role "master") (not (empty .root.Values.zones)) | ternary "DoNotSchedule" "ScheduleAnyway" }}
          labelSelector:
            matchLabels: {{ toJson $ofRole }}
      {{- end }}
      containers:
        - name: tern
          {{- include "tern.container" .root | nindent 10 }}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          args:
            - {{ .role }}
            - --name=$(POD)
            - --advertise=$(POD).{{ include "tern.domain" .root }}
            - --listen=:{{ .port }}
            - --http=:{{ .http }}
            {{- concat .args $values.args | toYaml | nindent 12 }}
          ports:
            - {name: native, containerPort: {{ .port }}}
            - {name: https, containerPort: {{ .http }}}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: {{ .http }}, path: /healthz}
            periodSeconds: 5
            timeoutSeconds: 3
          livenessProbe: # Not /healthz, which also fails while a sound node waits for others.
            tcpSocket: {port: {{ .http }}}
            periodSeconds: 30
            failureThreshold: 20
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: certs, mountPath: /etc/tern/certs, readOnly: true}
            - {name: data, mountPath: /var/lib/tern}
  {{- if ne .role "server" }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
  {{- end }}
{{- end }}
