# For the simulator: sim-reboots under ignore_silent.
name: sim-reboots-ignored
seed: 50811
fleet:
  regions:
    - {name: us-east, racks: 6, hosts_per_rack: 40}
    - {name: us-west, racks: 5, hosts_per_rack: 40}
    - {name: us-central, racks: 4, hosts_per_rack: 40}
    - {name: sa-east, racks: 1, hosts_per_rack: 40}
    - {name: eu-west, racks: 4, hosts_per_rack: 40}
    - {name: eu-north, racks: 4, hosts_per_rack: 40}
    - {name: ap-south, racks: 2, hosts_per_rack: 40}
    - {name: ap-east, racks: 2, hosts_per_rack: 40}
    - {name: au-east, racks: 2, hosts_per_rack: 40}
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  disk_mb_s: 2000
  controllers: [us-east, us-west, us-central, eu-west, eu-north]
  stores: [us-east, eu-west]
  store_mbit: 25000
  builders: 24
services:
  - name: search
    size_mb: 10000
    build_s: 30
    canary: {groups: 16, hosts_per_group: 3}
    on_culprit: revert
    waves_percent: [10, 100]
    bake_s: 40
    deadline_s: 2700
    rollback_deadline_s: 600
    ignore_silent_s: 10
steps:
  - commits: {service: search, count: 120, mean_gap_s: 5.8, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}}
faults:
  - {when: {at_s: 1, every_s: 12.00, times: 125}, do: kill, target: {role: host, canary: false, count: 1}, for_s: 59.5}
