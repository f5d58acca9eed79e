# The fleet of a chaos run. Its one step is never played: it only gives mail a repository.
name: chaos
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 4}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 40}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 2
services:
  - {name: search, size_mb: 3, waves_percent: [25, 100], bake_s: 1.5, deadline_s: 45, rollback_deadline_s: 20}
  - {name: cache, regions: [eu-west, ap-south], size_mb: 0.5, bake_s: 0.5, deadline_s: 20, rollback_deadline_s: 15, front: tcp}
  - {name: mail, regions: [us-east, ap-south], size_mb: 1, build_s: 0.5, waves_percent: [25, 100], bake_s: 1, deadline_s: 60,
     rollback_deadline_s: 20, front: inherit}
  - {name: boxed, regions: [us-east, eu-west], size_mb: 1, waves_percent: [25, 100], bake_s: 1, deadline_s: 45,
     rollback_deadline_s: 20, container: true}
  - {name: ledger, regions: [us-east, ap-south], size_mb: 0.5, waves_percent: [25, 100], bake_s: 1, deadline_s: 45,
     rollback_deadline_s: 20, front: tcp, stop_first: true}
steps:
  - commits: {service: mail, count: 1, mean_gap_s: 1, content: {kind: fresh}}
readers: {count: 6, per_s: 4}
writers: {count: 8, per_s: 5}
