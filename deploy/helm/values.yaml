# docs/operating/kubernetes.md has the steps.

# Required: the image that you built and pushed, with its tag.
image: ""
imagePullSecrets: []

# The Secret with ca.crt and node.pem. The default is RELEASE-certs.
certsSecret: ""

# Three or more values of topology.kubernetes.io/zone. Each is then a failure domain, with store.replicas storage nodes.
# With none, each storage node is a failure domain, on a machine of its own. Choose before the first install.
zones: []

init:
  # Whether the first install founds a cluster. Turn it off to install over the volumes of an earlier release.
  enabled: true
  # The instance names that your Bigtable programs use.
  instances: []

# Given to every node, as a container's envFrom: for a bucket's keys, say.
envFrom: []

# In each role, args has more flags. An empty storageClass is the default one.
master:
  replicas: 3 # Fixed at the first install.
  storage: 20Gi
  storageClass: ""
  args: []
  resources:
    requests: {cpu: 500m, memory: 1Gi}
  nodeSelector: {}
  tolerations: []

store:
  replicas: 3 # In each zone, if there are zones.
  storage: 100Gi
  storageClass: ""
  args: []
  resources:
    requests: {cpu: 500m, memory: 1Gi}
  nodeSelector: {}
  tolerations: []

server:
  replicas: 3
  args: []
  resources: # A server sizes its memtables and its cache by the limit.
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  nodeSelector: {}
  tolerations: []
