# Commits, some of them bad, keep coming while the builder, the leader and a store fail.
name: commits-through-faults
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
  - {name: search, size_mb: 2, build_s: 1, waves_percent: [30, 100], bake_s: 1, deadline_s: 30, rollback_deadline_s: 20}
steps:
  - commits: {service: search, count: 6, gaps_s: [0, 6, 6, 1, 1, 6], content: {kind: fresh}, bad: {2: {kind: crash_on_start}, 4: {kind: build_fails}}}
faults:
  - {when: {at_s: 0.5}, do: wipe, target: {role: builder}, for_s: 1}
  - {when: {at_s: 13}, do: kill, target: {leader: true}, for_s: 2}
  - {when: {at_s: 21}, do: power_loss, target: {role: store, region: us-east}, for_s: 2}
