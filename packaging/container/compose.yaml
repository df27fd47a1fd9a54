# A development cluster on one machine, whose loss it does not survive. It has no passwords, and
# publishes only the gateway, on loopback. Use the Helm chart or the systemd units in production.
name: pairkv

x-server: &server
  image: pairkv
  build: {context: ../.., dockerfile: packaging/container/Dockerfile}
  restart: on-failure
  stop_grace_period: 80s
  ulimits: {nofile: 65536}

x-node-environment: &node-environment
  PAIRKV_ALLOW_INSECURE: "true"
  PAIRKV_CONTROLLERS: controller:7402
  PAIRKV_DATA_DIR: /var/lib/pairkv/node
  PAIRKV_LISTEN_ADDRESS: 0.0.0.0:7412
  PAIRKV_RESP_ADDRESS: 0.0.0.0:7413

x-node: &node
  <<: *server
  environment: *node-environment
  # A cluster stops in the reverse of this order.
  depends_on: [etcd]

services:
  etcd:
    <<: *server
    entrypoint: [etcd]
    command:
      - --data-dir=/var/lib/pairkv/etcd
      - --listen-client-urls=http://0.0.0.0:2379
      - --advertise-client-urls=http://etcd:2379
      - --listen-peer-urls=http://0.0.0.0:2380
      - --auto-compaction-retention=5m
    volumes: [etcd:/var/lib/pairkv]
  node0:
    <<: *node
    command: [node, --id=0, --host-label=node0, --advertise-address=node0:7412]
    volumes: [node0:/var/lib/pairkv]
  node1:
    <<: *node
    command: [node, --id=1, --host-label=node1, --advertise-address=node1:7412]
    volumes: [node1:/var/lib/pairkv]
  node2:
    <<: *node
    command: [node, --id=2, --host-label=node2, --advertise-address=node2:7412]
    volumes: [node2:/var/lib/pairkv]
  controller:
    <<: *server
    command:
      - controller
      - --allow-insecure
      - --etcd=etcd:2379
      - --initial-nodes=3
      - --buckets=1024
      - --listen-address=0.0.0.0:7402
      - --advertise-address=controller:7402
    depends_on: [node0, node1, node2]
  gateway:
    <<: *server
    command:
      - gateway
      - --allow-insecure
      - --seeds=node0:7412,node1:7412,node2:7412
      - --resp-address=0.0.0.0:6379
    ports: ["127.0.0.1:6379:6379"]
    depends_on: [controller]

volumes: {etcd: {}, node0: {}, node1: {}, node2: {}}
