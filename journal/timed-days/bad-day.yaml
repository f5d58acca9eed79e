# scenarios/bad-day.yaml, cut to 105 commits of which three are bad.
name: bad-day
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 8}
    - {name: us-west, racks: 1, hosts_per_rack: 8}
    - {name: us-central, racks: 1, hosts_per_rack: 8}
    - {name: sa-east, racks: 1, hosts_per_rack: 8}
    - {name: eu-west, racks: 1, hosts_per_rack: 8}
    - {name: eu-north, racks: 1, hosts_per_rack: 8}
    - {name: ap-south, racks: 1, hosts_per_rack: 8}
    - {name: ap-east, racks: 1, hosts_per_rack: 8}
    - {name: au-east, racks: 1, hosts_per_rack: 8}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [us-east, us-west, us-central, eu-west, eu-north]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 8
services:
  - name: search
    size_mb: 20
    build_s: 5
    canary: {groups: 5, hosts_per_group: 2}
    on_culprit: revert
    waves_percent: [25, 100]
    bake_s: 5
    deadline_s: 360
    rollback_deadline_s: 40
steps:
  - commits:
      service: search
      count: 105
      mean_gap_s: 1.5
      content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}
      fixed_after: 40
      bad: {14: {kind: crash_on_start}, 38: {kind: build_fails}, 61: {kind: crash_after, s: 3}}
readers: {count: 50, per_s: 1}
