# Required: an image built from packaging/container/Dockerfile.
image: ""
# Required: HOST:PORT of each member of an etcd that serves TLS.
etcd: []
# Required: a Secret with application.password, admin.password, cluster.password, metrics.password,
# ca.crt, tls.crt and tls.key. The certificate names *.RELEASE-node.NAMESPACE.svc,
# *.RELEASE-controller.NAMESPACE.svc and RELEASE.NAMESPACE.svc.
secretName: ""

# Each `environment` sets further flags, such as PAIRKV_TOKENLESS_PREFIX.
nodes:
  count: 6 # A multiple of the number of zones, on at least three machines.
  memory: 4Gi
  storage: 20Gi # Five times a node's data, plus 1 GiB.
  storageClassName: null
  drainTimeoutSeconds: 600
  environment: {}
controllers:
  memory: 1Gi
  environment: {}
gateways:
  count: 3
  cpu: 1
  memory: 1Gi
  environment: {}
