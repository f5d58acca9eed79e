# One host has a slow link and another a slow disk. Under ignore_slow a build ships without them, and they catch up afterwards.
name: slow-hosts
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 5}
    - {name: eu-west, racks: 1, hosts_per_rack: 5}
  host_mbit: 200
  rack_uplink_mbit: 400
  wan: {mbit: 200, rtt_ms: 40}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 400
services:
  - {name: search, size_mb: 30, waves_percent: [20, 100], bake_s: 3, deadline_s: 50, ignore_silent_s: 10, ignore_slow_s: 10}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
faults:
  - {when: {step: 1, before: true}, do: slow, mbit: 2, target: {role: host, region: us-east, count: 1}}
  - {when: {step: 1, before: true}, do: slow_disk, mb_s: 0.4, target: {role: host, region: eu-west, count: 1}}
