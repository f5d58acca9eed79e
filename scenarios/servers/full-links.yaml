# A ship fills links on which a piece takes a fifth of a second, and their short queues drop packets. The floor is 80 s. No fault is
# injected, so no host should fall behind, and the leader should not change.
name: full-links
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 16}
    - {name: us-west, racks: 2, hosts_per_rack: 8}
    - {name: eu-west, racks: 16, hosts_per_rack: 1}
    - {name: ap-south, racks: 2, hosts_per_rack: 8}
  host_mbit: 2.5
  rack_uplink_mbit: 20
  wan: {mbit: 5, rtt_ms: 80}
  controllers: [us-east, us-west, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 12.5
services:
  - {name: search, size_mb: 25, waves_percent: [10, 100], bake_s: 5, deadline_s: 600, rollback_deadline_s: 120}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
readers: {count: 3, per_s: 1}
writers: {count: 2, per_s: 1}
