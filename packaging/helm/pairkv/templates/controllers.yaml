{{- $controller := dict "root" . "role" "controller" "values" .Values.controllers "cpu" 1 "readinessPath" "/readyz" }}
{{ include "pairkv.headlessService" $controller }}
---
{{ include "pairkv.disruptionBudget" $controller }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-controller
spec:
  serviceName: {{ .Release.Name }}-controller
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "pairkv.labels" $controller | nindent 6 }}
  template:
    metadata:
      labels: {{- include "pairkv.labels" $controller | nindent 8 }}
    spec:
      {{- include "pairkv.pod" $controller | nindent 6 }}
      containers:
        - volumeMounts: [{name: secrets, mountPath: /etc/pairkv, readOnly: true}]
          {{- include "pairkv.container" $controller | nindent 10 }}
            - {name: PAIRKV_ETCD, value: {{ join "," .Values.etcd | required "etcd must list HOST:PORT of each member" | quote }}}
            - {name: PAIRKV_INITIAL_NODES, value: {{ .Values.nodes.count | quote }}}
            - {name: PAIRKV_LISTEN_ADDRESS, value: "0.0.0.0:7402"}
            - {name: PAIRKV_ADVERTISE_ADDRESS, value: "$(POD_NAME).{{ include "pairkv.domain" $controller }}:7402"}
