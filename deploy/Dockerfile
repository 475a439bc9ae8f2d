# From the repository's root:  docker build -f deploy/Dockerfile -t weir .
# Add `--target lab` for an image that also has `kafka`, `generate` and `verify`.

FROM maven:3.9-eclipse-temurin-17 AS build
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/root/.m2 mvn -B -q package -Dmaven.test.skip=true

FROM eclipse-temurin:17-jre AS base
RUN useradd --system --uid 10001 weir && install -d -o weir /var/lib/weir
WORKDIR /opt/weir
COPY --from=build /src/weir ./
COPY --from=build /src/bin bin/
COPY --from=build /src/examples examples/
COPY --from=build /src/cli/hot-code.json cli/
COPY --from=build /src/cli/target/weir-cli.jar /src/cli/target/classpath cli/target/
COPY --from=build /src/cli/target/lib cli/target/lib/
ENV WEIR_NO_BUILD=1
USER 10001
EXPOSE 8080
# The launcher becomes the JVM, so SIGTERM reaches the node and it hands over.
ENTRYPOINT ["/opt/weir/weir"]

FROM base AS lab
COPY --from=build /src/broker/target broker/target/
COPY --from=build /src/lab/target/weir-lab.jar /src/lab/target/classpath lab/target/
COPY --from=build /src/lab/target/lib lab/target/lib/

FROM base AS node
