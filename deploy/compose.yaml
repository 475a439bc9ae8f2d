# One broker, a generator, two nodes and a gateway. See README.md in this folder.

x-weir: &weir
  image: weir
  build: {context: .., dockerfile: deploy/Dockerfile}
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
        limits: {cpus: "1", memory: 2G}

  # Made inside a volume, since a private file of the host's could not be read by the image's user.
  make-secret:
    <<: *weir
    entrypoint: [bash, -c]
    command: ["cd /var/lib/weir; umask 077; test -s jwt-secret || head -c 32 /dev/urandom | base64 >jwt-secret"]
    volumes: ["auth:/var/lib/weir"]

  gateway:
    <<: *weir
    depends_on:
      kafka: {condition: service_healthy}
      make-secret: {condition: service_completed_successfully}
    command:
      - run
      - --bootstrap=kafka:9092
      - --data-dir=/var/lib/weir
      - --roles=gateway
      - --http-host=0.0.0.0
      - --http-port=8080
      - --jwt-secret-file=/etc/weir/auth/jwt-secret
    ports: ["127.0.0.1:8080:8080"]
    volumes: ["auth:/etc/weir/auth:ro"]

volumes:
  auth:
  kafka:
