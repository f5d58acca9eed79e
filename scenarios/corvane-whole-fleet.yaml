# For the simulator: the first 150 commits of corvane-bad-day on all 120,000 hosts, of which 0.5% are dead or slow.
name: corvane-whole-fleet
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 600, hosts_per_rack: 40}
    - {name: us-west, racks: 500, hosts_per_rack: 40}
    - {name: us-central, racks: 450, hosts_per_rack: 40}
    - {name: sa-east, racks: 100, hosts_per_rack: 40}
    - {name: eu-west, racks: 400, hosts_per_rack: 40}
    - {name: eu-north, racks: 350, hosts_per_rack: 40}
    - {name: ap-south, racks: 200, hosts_per_rack: 40}
    - {name: ap-east, racks: 250, hosts_per_rack: 40}
    - {name: au-east, racks: 150, hosts_per_rack: 40}
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  wan_overrides:
    - {between: [us-east, au-east], mbit: 1000, rtt_ms: 200}
    - {between: [eu-west, au-east], mbit: 1000, rtt_ms: 280}
  disk_mb_s: 2000
  controllers: [us-east, us-west, us-central, eu-west, eu-north]
  stores: [us-east, eu-west]
  store_mbit: 25000
  builders: 24
services:
  - name: search
    size_mb: 10000
    build_s: 30
    canary: {groups: 16, hosts_per_group: 18}
    on_culprit: revert
    waves_percent: [10, 100]
    bake_s: 40
    deadline_s: 2700
    rollback_deadline_s: 600
steps:
  - commits:
      service: search
      count: 150
      mean_gap_s: 5.8
      content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}
      fixed_after: 52
      bad:
        30: {kind: build_fails}
        54: {kind: crash_on_start}
        116: {kind: unhealthy_after, s: 20}
faults:
  - {when: {step: 1, before: true}, do: kill, target: {role: host, count: 360}}
  - {when: {step: 1, before: true}, do: slow, mbit: 50, target: {role: host, count: 240}}
