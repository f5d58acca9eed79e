# For the simulator: base.yaml, with the five bad commits among 25 in a row.
name: clustered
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
      count: 300
      mean_gap_s: 5.8
      content: {kind: relink}
      fixed_after: 310
      bad:
        21: {kind: crash_on_start}
        26: {kind: build_fails}
        33: {kind: unhealthy_after, s: 20}
        38: {kind: crash_on_start}
        45: {kind: build_fails}
