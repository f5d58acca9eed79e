name: canaries
seed: 1
fleet:
  regions:
    - {name: east, racks: 1, hosts_per_rack: 2}
    - {name: west, racks: 1, hosts_per_rack: 2}
    - {name: north, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 10}
  controllers: [east, west, north]
  stores: [east, west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 1, canary: {groups: 1, hosts_per_group: 2}, bake_s: 1, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - commits: {service: search, count: 1, mean_gap_s: 1, content: {kind: fresh}}
