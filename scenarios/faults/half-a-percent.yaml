# Of 200 hosts one may be missing, and two may not. A success can be undone with both dead.
name: half-a-percent
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 4, hosts_per_rack: 20}
    - {name: eu-west, racks: 3, hosts_per_rack: 20}
    - {name: ap-south, racks: 3, hosts_per_rack: 20}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 0.2, waves_percent: [100], bake_s: 2, deadline_s: 40, rollback_deadline_s: 40}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: rolled_back}
  - rollback: {service: search}
faults:
  - {when: {step: 1, before: true}, do: kill, target: {role: host, region: eu-west, count: 1}}
  - {when: {step: 2, before: true}, do: kill, target: {role: host, region: ap-south, count: 1}}
