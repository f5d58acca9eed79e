# Debian's node_exporter, unchanged. The build is the folder of its textfile collector.
name: node-exporter

run:
  command: [prometheus-node-exporter, --collector.disable-defaults, --collector.loadavg, --collector.meminfo,
            --collector.textfile, --collector.textfile.directory=.,
            "--web.listen-address=127.0.0.1:$PORT", "--web.listen-address=127.0.0.1:$PORT_LOCAL"]
  listen: ":8786"
  ports:
    local: {listen: ":8787", front: http}    # a second address, which moves in the same switch
  health: {http: /}

rollout:
  waves: [100]
  bake: 0s                # so that the example is quick; leave both out in earnest
  ignore_silent: {after: 10m, max: 5%}       # it runs on every machine, and some are always gone
