# Builds kill their supervisor during the bake. That is the fault of the build, and the next sound one must still ship.
name: kills-supervisor
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
    - {name: ap-south, racks: 1, hosts_per_rack: 3}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 2, waves_percent: [10, 100], bake_s: 3, deadline_s: 45, rollback_deadline_s: 20}
  - {name: mail, size_mb: 1, bake_s: 5, deadline_s: 45, rollback_deadline_s: 20, front: inherit}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: kills_supervisor, s: 1}, expect: rolled_back}
  - ship: {service: mail, content: {kind: fresh}, behaviour: {kind: kills_supervisor, s: 1}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
