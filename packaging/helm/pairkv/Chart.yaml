apiVersion: v2
name: pairkv
description: A replicated key-value store with atomic multi-key writes
version: 0.1.0
# From this version on, a pod has the zone label of its machine.
kubeVersion: ">=1.35.0-0"
