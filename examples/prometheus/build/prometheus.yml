global:
  scrape_interval: 1s

scrape_configs:
  - job_name: node
    static_configs:
      - targets: ["127.74.0.11:8786"] # examples/node-exporter, on the first host of `fleetwave dev`
