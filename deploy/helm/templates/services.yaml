# Gives each pod a lasting name. Nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tern.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tern.labels" . | nindent 4 }}
---
# For clients of the Bigtable API and the HTTP API.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tern.labels" . | nindent 4 }}
spec:
  selector: {{- include "tern.labels" . | nindent 4 }}
    app.kubernetes.io/component: server
  ports: # Plain TCP to a service mesh, since a proxy that holds a request can undo a later write.
    - {name: bigtable, port: 8086, appProtocol: tcp}
    - {name: api, port: 7201, appProtocol: tcp}
