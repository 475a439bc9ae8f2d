# One broker, a generator, two nodes and a gateway. See README.md in this folder.
name: weir

x-weir: &weir
  image: weir-lab
  build: {context: .., dockerfile: deploy/Dockerfile, target: lab}
  restart: on-failure

x-after-kafka: &after-kafka
  depends_on:
    kafka: {condition: service_healthy}

services:
  kafka:
    <<: *weir
    command: [kafka, --data-dir=/var/lib/weir, --hosts=kafka, --listen=0.0.0.0]
    volumes: ["kafka:/var/lib/weir"]
    healthcheck:
      test: [CMD, bash, -c, "exec 3<>/dev/tcp/kafka/9092"]
      interval: 2s
      retries: 60

  generator:
    <<: [*weir, *after-kafka]
    command:
      [generate, "--bootstrap=kafka:9092", --duration=0, --burst-every=120, --retention-mb=2048, --max-lag=60]

  node:
    <<: [*weir, *after-kafka]
    command: [run, "--bootstrap=kafka:9092", --data-dir=/var/lib/weir, "--roles=reader,merger"]
    deploy:
      replicas: 2
      resources:
        limits: {cpus: "1", memory: 1536M}

  gateway:
    <<: [*weir, *after-kafka]
    command:
      - run
      - --bootstrap=kafka:9092
      - --data-dir=/var/lib/weir
      - --roles=gateway
      - --http-host=0.0.0.0
      - --http-port=8080
      - --jwt-secret-file=/run/secrets/jwt-secret
    ports: ["127.0.0.1:8080:8080"]
    secrets: [jwt-secret]

secrets:
  jwt-secret: {file: jwt-secret}

volumes:
  kafka:
