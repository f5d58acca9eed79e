# The disk of the builders' store, one of three, is full.
name: store-disk-full
seed: 50811
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: us-west, racks: 1, hosts_per_rack: 3}
    - {name: us-central, racks: 1, hosts_per_rack: 3}
    - {name: sa-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
    - {name: eu-north, racks: 1, hosts_per_rack: 3}
    - {name: ap-south, racks: 1, hosts_per_rack: 3}
    - {name: ap-east, racks: 1, hosts_per_rack: 3}
    - {name: au-east, racks: 1, hosts_per_rack: 3}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [us-east, us-west, us-central, eu-west, eu-north]
  stores: [us-east, eu-west, us-west]
  store_mbit: 200
  builders: 4
services:
  - name: search
    size_mb: 20
    build_s: 5
    canary: {groups: 5, hosts_per_group: 2}
    on_culprit: revert
    waves_percent: [25, 100]
    bake_s: 5
    deadline_s: 340
    rollback_deadline_s: 40
steps:
  - commits: {service: search, count: 80, mean_gap_s: 1.5, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}}
faults:
  - {when: {at_s: 20}, do: disk_full, target: {role: store, region: us-east}, for_s: 100}
