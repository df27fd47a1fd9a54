# From the repository's root: docker build -f packaging/container/Dockerfile -t pairkv .
FROM debian:12 AS build
RUN apt-get update && apt-get install -y --no-install-recommends make
WORKDIR /source
COPY . .
RUN make bundle

FROM debian:12-slim
COPY --from=build /source/dist/bundle /opt/pairkv
ENV PATH=/opt/pairkv/bin:$PATH
RUN useradd --uid 10001 --user-group pairkv && install -d -o pairkv -m 700 /var/lib/pairkv
USER 10001:10001
ENTRYPOINT ["pairkv"]
