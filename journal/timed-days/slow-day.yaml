# The first 120 commits of scenarios/slow-builds.yaml, at a fifth of its times. The floor is 125 s, and the promise scales to 360 s.
name: slow-day
seed: 1
fleet:
  regions:
    - {name: us, racks: 1, hosts_per_rack: 10}
    - {name: eu, racks: 1, hosts_per_rack: 6}
    - {name: ap, racks: 1, hosts_per_rack: 4}
  host_mbit: 200
  rack_uplink_mbit: 1000
  wan: {mbit: 500, rtt_ms: 20}
  controllers: [us, eu, ap]
  stores: [us, eu, ap]
  store_mbit: 1000
  builders: 40
services:
  - name: search
    size_mb: 2
    build_s: 60
    start_s: 5
    canary: {groups: 24, hosts_per_group: 2}
    on_culprit: revert
    waves_percent: [10, 100]
    bake_s: 8
    deadline_s: 540
    rollback_deadline_s: 120
steps:
  - commits:
      service: search
      count: 120
      mean_gap_s: 1.16
      content: {kind: relink}
      fixed_after: 200
      bad:
        21: {kind: crash_on_start}
        64: {kind: build_fails}
        83: {kind: unhealthy_after, s: 4}
