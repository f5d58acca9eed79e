# Two services take commits at once, staged while the far store still fetches them. Bits flip on
# hosts and in a store, the stores lose sight of each other, and relays, agents and the leader die.
name: trains-and-damage
seed: 33
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 3, hosts_per_rack: 1, host_mbit: 50}
    - {name: ap-south, racks: 2, hosts_per_rack: 5}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  wan_overrides:
    - {between: [us-east, eu-west], mbit: 30, rtt_ms: 150}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 2
services:
  - {name: search, size_mb: 8, build_s: 1, waves_percent: [10, 40, 100], bake_s: 3, deadline_s: 120, rollback_deadline_s: 30}
  - {name: ads, regions: [eu-west, ap-south], front: inherit, size_mb: 3, build_s: 1, waves_percent: [20, 100], bake_s: 2, deadline_s: 120, rollback_deadline_s: 30}
steps:
  - commits: {service: search, count: 36, mean_gap_s: 2.5, content: {kind: fresh}, bad: {9: {kind: crash_after, s: 2}, 24: {kind: build_fails}}, fixed_after: 3}
  - commits: {service: ads, at_s: 1, count: 30, mean_gap_s: 3, content: {kind: edit, percent: 10, spots: 5, shifts: true}, bad: {15: {kind: crash_on_start}}, fixed_after: 2}
faults:
  - {when: {at_s: 2, every_s: 1, times: 70}, do: corrupt, target: {role: host, count: 1}}
  - {when: {at_s: 4, every_s: 9, times: 8}, do: kill, target: {role: infra, count: 2}, for_s: 4}
  - {when: {at_s: 6, every_s: 5, times: 13}, do: kill, target: {role: agent, count: 2}, for_s: 1}
  - {when: {at_s: 8, every_s: 11, times: 6}, do: power_loss, target: {role: host, count: 1}, for_s: 1}
  - {when: {at_s: 10, every_s: 30, times: 3}, do: partition, sides: [[us-east], [eu-west]], for_s: 10}
  - {when: {at_s: 13, every_s: 17, times: 4}, do: kill, target: {role: builder, count: 1}, for_s: 3}
  - {when: {at_s: 25, every_s: 30, times: 2}, do: corrupt, target: {role: store, region: us-east}}
  - {when: {at_s: 28, every_s: 30, times: 2}, do: pause, target: {role: controller, leader: true}, for_s: 5}
readers: {count: 20, per_s: 2}
writers: {count: 6, per_s: 4}
