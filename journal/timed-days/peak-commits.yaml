# scenarios/peak-commits.yaml, cut to 20 commits.
name: peak-commits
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
services:
  - {name: search, size_mb: 50, build_s: 5, waves_percent: [5, 25, 100], bake_s: 5, deadline_s: 180, rollback_deadline_s: 40}
steps:
  - commits: {service: search, count: 20, mean_gap_s: 5.8, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}}
readers: {count: 200, per_s: 1}
