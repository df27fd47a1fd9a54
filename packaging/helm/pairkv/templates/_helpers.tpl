{{- /* Each template takes a dict with `root` and `role`. */ -}}

{{- define "pairkv.labels" -}}
app.kubernetes.io/name: pairkv
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "pairkv.domain" -}}
{{ .root.Release.Name }}-{{ .role }}.{{ .root.Release.Namespace }}.svc
{{- end }}

{{- /* The first three pods of a StatefulSet, at `port`. */ -}}
{{- define "pairkv.addresses" -}}
{{- range $index := until 3 -}}
{{ if $index }},{{ end }}{{ $.root.Release.Name }}-{{ $.role }}-{{ $index }}.{{ include "pairkv.domain" $ }}:{{ $.port }}
{{- end }}
{{- end }}

{{- define "pairkv.headlessService" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
  labels: {{- include "pairkv.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Pods become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector: {{- include "pairkv.labels" . | nindent 4 }}
  ports: [{name: http, port: 7401}]
{{- end }}

{{- define "pairkv.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "pairkv.labels" . | nindent 6 }}
{{- end }}

{{- define "pairkv.pod" -}}
# Service variables of a release named pairkv would start with PAIRKV_, as flags do.
enableServiceLinks: false
automountServiceAccountToken: false
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  # Changing the owner at each start would make the node's files count as copies.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
  {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "pairkv.labels" $ | nindent 8 }}
  {{- end }}
volumes:
  - name: secrets
    secret:
      secretName: {{ required "secretName must name the Secret with the passwords and certificates" .root.Values.secretName }}
      defaultMode: 288 # 0440
      items:
        {{- $files := list "application.password" "metrics.password" "ca.crt" "tls.crt" "tls.key" }}
        {{- if ne .role "gateway" }}{{ $files = concat $files (list "admin.password" "cluster.password") }}{{ end }}
        {{- range $files }}
        - {key: {{ . }}, path: {{ . }}}
        {{- end }}
{{- end }}

{{- /* Also takes `values`, `cpu` and `readinessPath`. Ends inside the `env` list. */ -}}
{{- define "pairkv.container" -}}
name: {{ .role }}
image: {{ required "image must name an image of pairkv" .root.Values.image | quote }}
args: [{{ .role }}]
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
# A CPU limit pauses a process for up to 100 ms, which starts a failover.
resources:
  requests: {cpu: {{ .cpu | quote }}, memory: {{ .values.memory | quote }}}
  limits: {memory: {{ .values.memory | quote }}}
ports: [{name: http, containerPort: 7401}]
# A node replays its log before it listens.
startupProbe: {httpGet: {path: /livez, port: http, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 900}
livenessProbe: {httpGet: {path: /livez, port: http, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 5}
readinessProbe: {httpGet: {path: {{ .readinessPath }}, port: http, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 1}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: PAIRKV_HTTP_ADDRESS, value: "0.0.0.0:7401"}
  - {name: PAIRKV_TLS_CA_FILE, value: /etc/pairkv/ca.crt}
  - {name: PAIRKV_TLS_CERTIFICATE_FILE, value: /etc/pairkv/tls.crt}
  - {name: PAIRKV_TLS_KEY_FILE, value: /etc/pairkv/tls.key}
  {{- range eq .role "gateway" | ternary (list "application" "metrics") (list "application" "metrics" "admin" "cluster") }}
  - {name: PAIRKV_{{ upper . }}_PASSWORD_FILE, value: /etc/pairkv/{{ . }}.password}
  {{- end }}
  {{- range $name, $value := .values.environment }}
  - {name: {{ $name | quote }}, value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}}
  {{- end }}
{{- end }}
