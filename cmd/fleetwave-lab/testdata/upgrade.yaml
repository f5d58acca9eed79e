# The smallest fleet in which a first wave leaves most hosts out.
name: upgrade
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
  host_mbit: 1000
  rack_uplink_mbit: 1000
  wan: {mbit: 1000, rtt_ms: 20}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 1000
services:
  - {name: search, size_mb: 1, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - wait: {s: 1}
