# For the simulator: slow-builds with every 20th commit bad, and a fifth of all commits needing an earlier one. The floor is 625 s.
name: many-faults
seed: 1
fleet:
  regions:
    - {name: us, racks: 1, hosts_per_rack: 10}
    - {name: eu, racks: 1, hosts_per_rack: 6}
    - {name: ap, racks: 1, hosts_per_rack: 4}
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [us, eu, ap]
  stores: [us, eu, ap]
  store_mbit: 25000
  builders: 40
services:
  - name: search
    size_mb: 2
    build_s: 300
    start_s: 25
    canary: {groups: 24, hosts_per_group: 2}
    on_culprit: revert
    waves_percent: [10, 100]
    bake_s: 40
    deadline_s: 2700
    rollback_deadline_s: 600
steps:
  - commits:
      service: search
      count: 600
      mean_gap_s: 5.8
      content: {kind: relink}
      fixed_after: 310
      needs_percent: 20
      bad:
        20: {kind: crash_on_start}
        40: {kind: build_fails}
        60: {kind: unhealthy_after, s: 20}
        80: {kind: crash_on_start}
        100: {kind: build_fails}
        120: {kind: unhealthy_after, s: 20}
        140: {kind: crash_on_start}
        160: {kind: build_fails}
        180: {kind: unhealthy_after, s: 20}
        200: {kind: crash_on_start}
        220: {kind: build_fails}
        240: {kind: unhealthy_after, s: 20}
        260: {kind: crash_on_start}
        280: {kind: build_fails}
        300: {kind: unhealthy_after, s: 20}
        320: {kind: crash_on_start}
        340: {kind: build_fails}
        360: {kind: unhealthy_after, s: 20}
        380: {kind: crash_on_start}
        400: {kind: build_fails}
        420: {kind: unhealthy_after, s: 20}
        440: {kind: crash_on_start}
        460: {kind: build_fails}
        480: {kind: unhealthy_after, s: 20}
        500: {kind: crash_on_start}
        520: {kind: build_fails}
        540: {kind: unhealthy_after, s: 20}
        560: {kind: crash_on_start}
        580: {kind: build_fails}
