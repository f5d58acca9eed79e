# For the simulator (four minutes on one core). corvane-bad-day's first 330 commits, with a build of 120 s and a start of 25 s.
name: longer-build
seed: 1
fleet:
  regions: [{name: us, racks: 1, hosts_per_rack: 12}, {name: eu, racks: 1, hosts_per_rack: 8}]
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [us, us, eu]
  stores: [us, eu]
  store_mbit: 25000
  builders: 48
services:
- {name: search, size_mb: 2, build_s: 120, start_s: 25, bake_s: 40, waves_percent: [10, 100], canary: {groups: 24, hosts_per_group: 2}, on_culprit: revert}
steps:
  - commits:
      service: search
      count: 330
      mean_gap_s: 5.8
      content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}
      fixed_after: 52
      bad:
        30: {kind: build_fails}
        54: {kind: crash_on_start}
        116: {kind: unhealthy_after, s: 20}
        161: {kind: build_fails, conflicts: 1}
        256: {kind: crash_on_start}
        262: {kind: unhealthy_after, s: 20}
