# Under 200 hosts none may be missing. A success is undone with a third of them dead, and they follow when they return.
name: dead-host
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
    - {name: ap-south, racks: 1, hosts_per_rack: 3}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 5, waves_percent: [30, 100], bake_s: 2, deadline_s: 20, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: rolled_back}
  - rollback: {service: search}
faults:
  - {when: {step: 2, before: true}, do: kill, target: {role: host, region: eu-west, count: 1}}
  - {when: {step: 3, before: true}, do: kill, target: {role: host, region: ap-south}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
