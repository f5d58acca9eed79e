# One service gets a commit every second and most of the readers, and another a build that fills the links. Two quiet ones
# on the same hosts must still ship, merge and roll back within their own short deadlines.
name: hot-service
seed: 22
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
    - {name: ap-south, racks: 1, hosts_per_rack: 3}
  host_mbit: 50
  rack_uplink_mbit: 100
  wan: {mbit: 40, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: hot, size_mb: 4, build_s: 2, waves_percent: [30, 100], bake_s: 1, deadline_s: 180, rollback_deadline_s: 20}
  - {name: bulk, size_mb: 150, deadline_s: 180, rollback_deadline_s: 20}
  - {name: mail, size_mb: 2, bake_s: 1, deadline_s: 25, rollback_deadline_s: 10, front: tcp}
  - {name: auth, size_mb: 1, build_s: 1, deadline_s: 45, rollback_deadline_s: 10, front: inherit}
steps:
  - commits: {at_s: 0, service: hot, count: 60, mean_gap_s: 1, content: {kind: fresh}, bad: {20: {kind: crash_on_start}}}
  - ship: {at_s: 2, service: bulk, content: {kind: fresh}, expect: succeeded}
  - ship: {at_s: 8, service: mail, content: {kind: fresh}, expect: succeeded}
  - commits: {at_s: 10, service: auth, count: 3, gaps_s: [0, 12, 12], content: {kind: fresh}}
  - ship: {at_s: 35, service: mail, content: {kind: fresh}, behaviour: {kind: crash_on_start}, expect: rolled_back}
  - rollback: {service: mail}
readers: {count: 100, per_s: 2}
writers: {count: 4, per_s: 5}
