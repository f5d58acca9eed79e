# Every builder's disk flips bits twice, each time while a build has written its output and has yet to end.
name: damaged-output
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 2
services:
  - {name: search, size_mb: 2, build_s: 6, bake_s: 1, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - commits: {service: search, count: 1, gaps_s: [0], content: {kind: fresh}}
  - commits: {service: search, count: 1, gaps_s: [0], content: {kind: edit, percent: 1, spots: 5}}
faults:
  - {when: {step: 1, after_s: 4}, do: corrupt, target: {role: builder}}
  - {when: {step: 2, after_s: 4}, do: corrupt, target: {role: builder}}
