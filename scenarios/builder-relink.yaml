# fast-relink as it happens every day: a builder that has the base uploads only a delta. It needs 80 GB under --data.
name: builder-relink
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
    - {name: ap-south, racks: 1, hosts_per_rack: 2}
  host_mbit: 5000
  rack_uplink_mbit: 10000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 25000
  builders: 1
services:
  - {name: search, size_mb: 4000, deadline_s: 300, rollback_deadline_s: 60}
steps:
  - wait: {s: 15}    # for the builder to fetch its first base
  - commits: {service: search, count: 1, gaps_s: [0], content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}}
