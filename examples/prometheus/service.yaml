# Debian's Prometheus, unchanged. The build is its configuration, and its database stays from build to build.
name: prometheus

run:
  command: [prometheus, --config.file=prometheus.yml, --storage.tsdb.path=$DATA, "--web.listen-address=127.0.0.1:$PORT",
            --web.enable-remote-write-receiver]
  data: tsdb
  listen: ":8785"
  replace: stop-first     # Prometheus locks its database
  drain: forever          # it is never killed while it saves
  health: {http: /-/ready}

rollout:
  waves: [100]
  bake: 0s                # so that the example is quick; leave both out in earnest
  max_unavailable: {total: 50%, per_rack: 1}
