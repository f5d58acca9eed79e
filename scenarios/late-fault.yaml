# For the simulator (40 s on one core). Corvane's bakes and mean rate, with one fault that outlasts the canary's bake of 40 s.
name: late-fault
seed: 1
fleet:
  regions: [{name: us, racks: 1, hosts_per_rack: 12}, {name: eu, racks: 1, hosts_per_rack: 8}]
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [us, us, eu]
  stores: [us, eu]
  store_mbit: 25000
  builders: 8
services:
- {name: search, size_mb: 2, build_s: 30, bake_s: 40, waves_percent: [10, 100], canary: {groups: 8, hosts_per_group: 2}, on_culprit: revert}
steps:
- commits: {service: search, count: 110, mean_gap_s: 17.3, content: {kind: relink}, fixed_after: 104, bad: {5: {kind: unhealthy_after, s: 60}}}
