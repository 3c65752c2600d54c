# The build context is the unpacked release: docker build -f deploy/Dockerfile -t weir .
FROM eclipse-temurin:25-jre
RUN useradd --uid 7400 --user-group weir && install -d -o weir -m 0700 /var/lib/weir
COPY bin /opt/weir/bin
COPY lib /opt/weir/lib
ENV PATH=/opt/weir/bin:$PATH
RUN weir train
USER 7400
VOLUME /var/lib/weir
EXPOSE 7400 7401 7402
ENTRYPOINT ["weir"]
CMD ["--help"]
