# Twelve shards with a replica in each of three regions. A shard of 500 MB needs 40 s to reach a host, and all twelve need half of that to
# cross any other link. `measure.py shards` does the work, so the only service here is a placeholder.
name: data-shards
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 3, hosts_per_rack: 4}
    - {name: us-west, racks: 3, hosts_per_rack: 4}
    - {name: eu-west, racks: 3, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 800
  wan: {mbit: 2400, rtt_ms: 80}
  controllers: [us-east, us-west, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 4800
services:
  - {name: placeholder, size_mb: 1, regions: [us-west]}
steps:
  - wait: {s: 1}
