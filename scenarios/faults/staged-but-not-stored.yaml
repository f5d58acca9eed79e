# Every build is fresh and the second store is far, so each is staged on hosts before it is ready. Builders, stores and
# the leader fail again and again meanwhile, so that some staged builds are late, and some never come.
name: staged-but-not-stored
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 4}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 50, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
services:
  - {name: search, size_mb: 15, build_s: 1, waves_percent: [25, 100], bake_s: 3, deadline_s: 120, rollback_deadline_s: 30}
steps:
  - commits: {service: search, count: 50, mean_gap_s: 2, content: {kind: fresh}, bad: {20: {kind: crash_on_start}}, fixed_after: 3}
faults:
  - {when: {step: 1, after_s: 5, every_s: 7, times: 13}, do: kill, target: {role: builder, count: 1}, for_s: 3}
  - {when: {step: 1, after_s: 12, every_s: 34, times: 3}, do: kill, target: {role: store, region: eu-west}, for_s: 9}
  - {when: {step: 1, after_s: 29, every_s: 34, times: 2}, do: wipe, target: {role: store, region: us-east}, for_s: 3}
  - {when: {step: 1, after_s: 40, every_s: 31, times: 2}, do: kill, target: {role: controller, leader: true}, for_s: 3}
readers: {count: 6, per_s: 4}
