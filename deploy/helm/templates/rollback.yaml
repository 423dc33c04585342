# A rollback renders nothing, and so passes the guard. Helm runs this job of the revision that it goes back to.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-rollback
  labels: {{- include "tern.labels" . | nindent 4 }}
  annotations: {helm.sh/hook: pre-rollback}
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 600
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
            - safe-to-keep-only
            {{- range $zone := .Values.zones | toStrings | uniq | default (list "") }}
            {{- range until (int $.Values.store.replicas) }}
            - {{ list $.Release.Name "store" $zone | compact | join "-" }}-{{ . }}
            {{- end }}
            {{- end }}
          volumeMounts:
            - {name: certs, mountPath: /etc/tern/certs, readOnly: true}
