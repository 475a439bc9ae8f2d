# From the root of a clone:  docker build -f deploy/Dockerfile -t weir .
# The image holds a release, so it has every command, `kafka` and `generate` included.

ARG BUILD_IMAGE=maven:3.9-eclipse-temurin-17
ARG JAVA_IMAGE=eclipse-temurin:17-jre

FROM $BUILD_IMAGE AS build
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/root/.m2 \
  mkdir /weir && tar -xzf "$(scripts/release /tmp/release)" --strip-components=1 -C /weir

FROM $JAVA_IMAGE
COPY --from=build /weir /opt/weir
ENV PATH=/opt/weir/bin:$PATH
RUN useradd --uid 10001 --home-dir /var/lib/weir --no-create-home weir \
  && install -d -o weir /var/lib/weir \
  && weir prepare
WORKDIR /opt/weir
USER 10001
EXPOSE 8080 9404
# The launcher becomes the JVM, so SIGTERM reaches the node and it hands over.
ENTRYPOINT ["/opt/weir/bin/weir"]
