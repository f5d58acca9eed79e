# The fleet of nine-regions. `measure.py flag` does the work, so the only service here is a placeholder.
name: data-flag
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 8}
    - {name: us-west, racks: 2, hosts_per_rack: 8}
    - {name: us-central, racks: 2, hosts_per_rack: 8}
    - {name: sa-east, racks: 2, hosts_per_rack: 8}
    - {name: eu-west, racks: 2, hosts_per_rack: 8}
    - {name: eu-north, racks: 2, hosts_per_rack: 8}
    - {name: ap-south, racks: 2, hosts_per_rack: 8}
    - {name: ap-east, racks: 2, hosts_per_rack: 8}
    - {name: au-east, racks: 2, hosts_per_rack: 8}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [us-east, us-west, us-central, eu-west, eu-north]
  stores: [us-east, eu-west]
  store_mbit: 200
services:
  - {name: placeholder, size_mb: 1, regions: [us-west]}
steps:
  - wait: {s: 1}
