# Bits flip on some host four times a second, so that many fall between a host's early verification of a build and its start.
name: damage-before-a-wave
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 6}
    - {name: eu-west, racks: 1, hosts_per_rack: 6}
    - {name: ap-south, racks: 1, hosts_per_rack: 6}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 120}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 10, build_s: 1, waves_percent: [10, 40, 100], bake_s: 3, deadline_s: 90, rollback_deadline_s: 30}
steps:
  - commits: {service: search, count: 20, mean_gap_s: 3, content: {kind: edit, percent: 5, spots: 10, shifts: true}}
faults:
  - {when: {at_s: 2, every_s: 0.25, times: 280}, do: corrupt, target: {role: host, count: 1}}
readers: {count: 6, per_s: 4}
