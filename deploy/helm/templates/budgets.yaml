{{- range $role := list "master" "store" "server" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "tern.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tern.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $role }}
{{- end }}
