{{- if and .Release.IsInstall .Values.init.enabled }}
# Not a hook: with --wait, Helm runs those once the pods are ready, and none is before the cluster is founded.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "tern.labels" . | nindent 4 }}
spec:
  backoffLimit: 6
  template:
    spec:
      {{- include "tern.pod" . | nindent 6 }}
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.master.nodeSelector }}
      tolerations: {{ toJson .Values.master.tolerations }}
      containers:
        - name: tern
          {{- include "tern.container" . | nindent 10 }}
          args:
            - init
            - --timeout=10m
            {{- range .Values.init.instances }}
            - {{ print "--instance=" . | quote }}
            {{- end }}
          volumeMounts:
            - {name: certs, mountPath: /etc/tern/certs, readOnly: true}
{{- end }}
