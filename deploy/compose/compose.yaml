# Four validators with demonstration money, and Prometheus, all on the loopback of a Linux host.
name: megablock

x-node: &node
  image: megablock
  pull_policy: never
  network_mode: host
  volumes:
    - homes:/var/lib/megablock
    - memos:/dev/shm # outlives a container, so that its restart is no reboot
  environment:
    MEGABLOCK_HOME: /var/lib/megablock/testnet

x-validator: &validator
  <<: *node
  depends_on:
    testnet: { condition: service_completed_successfully }
  restart: on-failure
  stop_grace_period: 90s
  ulimits: { nofile: 32768 }

services:
  testnet:
    <<: *node
    build: { context: ../.., dockerfile: deploy/Dockerfile }
    pull_policy: build
    entrypoint: [sh, -c, 'test -e "$$MEGABLOCK_HOME/genesis.json" || megablock testnet --out "$$MEGABLOCK_HOME"']
  validator0:
    <<: *validator
    command: [start, --json, --home, /var/lib/megablock/testnet/validator0]
  validator1:
    <<: *validator
    command: [start, --json, --home, /var/lib/megablock/testnet/validator1]
  validator2:
    <<: *validator
    command: [start, --json, --home, /var/lib/megablock/testnet/validator2]
  validator3:
    <<: *validator
    command: [start, --json, --home, /var/lib/megablock/testnet/validator3]
  prometheus:
    image: prom/prometheus:v3.5.0
    network_mode: host
    command: [--config.file=/etc/prometheus/prometheus.yml, "--web.listen-address=127.0.0.1:9090"]
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../alerts.yml:/etc/prometheus/alerts.yml:ro

volumes:
  homes:
  memos:
    driver_opts: { type: tmpfs, device: tmpfs, o: mode=1777 }
