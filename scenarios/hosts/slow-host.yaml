# One host has a link of 0.5 Mbit/s for 60 s, under ignore_slow.
name: slow-host
seed: 904681
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 2}
    - {name: us-west, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
    - {name: eu-north, racks: 1, hosts_per_rack: 2}
    - {name: ap-east, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [us-east, us-west, ap-east, eu-west, eu-north]
  stores: [us-east, eu-west, us-west]
  store_mbit: 200
  builders: 3
  relays_per_region: 1
services:
  - name: search
    size_mb: 6
    build_s: 2
    waves_percent: [25, 100]
    bake_s: 3
    deadline_s: 340
    rollback_deadline_s: 40
    ignore_slow_s: 10
steps:
  - commits: {service: search, count: 40, mean_gap_s: 1.5, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}}
faults:
  - {when: {at_s: 12}, do: slow, mbit: 0.5, target: {role: host, count: 1}, for_s: 60}
