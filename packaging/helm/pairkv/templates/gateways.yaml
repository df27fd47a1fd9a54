{{- $gateway := dict "root" . "role" "gateway" "values" .Values.gateways "cpu" .Values.gateways.cpu "readinessPath" "/readyz" }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "pairkv.labels" $gateway | nindent 4 }}
spec:
  selector: {{- include "pairkv.labels" $gateway | nindent 4 }}
  ports: [{name: resp, port: 6379}]
---
{{ include "pairkv.disruptionBudget" $gateway }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateways.count }}
  selector:
    matchLabels: {{- include "pairkv.labels" $gateway | nindent 6 }}
  template:
    metadata:
      labels: {{- include "pairkv.labels" $gateway | nindent 8 }}
    spec:
      {{- include "pairkv.pod" $gateway | nindent 6 }}
      terminationGracePeriodSeconds: 85
      containers:
        - volumeMounts: [{name: secrets, mountPath: /etc/pairkv, readOnly: true}]
          # New connections arrive until every proxy has removed the pod.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          {{- include "pairkv.container" $gateway | nindent 10 }}
            - {name: PAIRKV_SEEDS, value: "{{ include "pairkv.addresses" (dict "root" . "role" "node" "port" 7412) }}"}
            - {name: PAIRKV_RESP_ADDRESS, value: "0.0.0.0:6379"}
