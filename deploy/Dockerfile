# From the top of the checkout: docker build -f deploy/Dockerfile -t megablock .
FROM golang:1.26.8 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /megablock ./cmd/megablock
RUN CGO_ENABLED=0 go -C evm build -trimpath -o /megablock-evm ./cmd/megablock-evm && deploy/evm-sources /evm-sources

FROM debian:12-slim
RUN useradd --system --uid 999 --user-group --create-home --home-dir /var/lib/megablock megablock
COPY --from=build /megablock /megablock-evm /usr/bin/
COPY --from=build /evm-sources /usr/share/doc/megablock/evm
USER 999:999
ENV MEGABLOCK_HOME=/var/lib/megablock
VOLUME /var/lib/megablock
EXPOSE 26656 26657
ENTRYPOINT ["megablock"]
CMD ["start", "--json"]
