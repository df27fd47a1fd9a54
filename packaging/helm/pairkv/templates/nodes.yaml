{{- $node := dict "root" . "role" "node" "port" 7412 "values" .Values.nodes "cpu" 1 "readinessPath" "/readyz/replicated" }}
{{- $admin := printf "--seeds=%s --password-file=/etc/pairkv/admin.password --tls-ca-file=/etc/pairkv/ca.crt" (include "pairkv.addresses" $node) }}
{{- if lt (int .Values.nodes.count) 3 }}{{ fail "nodes.count must be at least 3" }}{{ end }}
{{ include "pairkv.headlessService" $node }}
---
{{ include "pairkv.disruptionBudget" $node }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
spec:
  serviceName: {{ .Release.Name }}-node
  replicas: {{ .Values.nodes.count }}
  # No node is ready until all have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "pairkv.labels" $node | nindent 6 }}
  template:
    metadata:
      labels: {{- include "pairkv.labels" $node | nindent 8 }}
    spec:
      {{- include "pairkv.pod" $node | nindent 6 }}
      terminationGracePeriodSeconds: {{ add .Values.nodes.drainTimeoutSeconds 80 }}
      containers:
        - volumeMounts:
            - {name: secrets, mountPath: /etc/pairkv, readOnly: true}
            - {name: data, mountPath: /var/lib/pairkv}
          lifecycle:
            preStop:
              exec:
                command: [sh, -c, "exec pairkv admin drain $PAIRKV_ID --until-restart --timeout={{ .Values.nodes.drainTimeoutSeconds }} {{ $admin }}"]
          {{- include "pairkv.container" $node | nindent 10 }}
            - {name: PAIRKV_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: PAIRKV_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: PAIRKV_HOST_LABEL, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: PAIRKV_DATA_DIR, value: /var/lib/pairkv/node}
            - {name: PAIRKV_CONTROLLERS, value: "{{ include "pairkv.addresses" (dict "root" . "role" "controller" "port" 7402) }}"}
            - {name: PAIRKV_LISTEN_ADDRESS, value: "0.0.0.0:7412"}
            - {name: PAIRKV_RESP_ADDRESS, value: "0.0.0.0:7413"}
            - {name: PAIRKV_ADVERTISE_ADDRESS, value: "$(POD_NAME).{{ include "pairkv.domain" $node }}:7412"}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.nodes.storage | quote }}}}
