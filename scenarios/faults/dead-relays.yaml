# Every relay of a region dies in mid-rollout, and those of another freeze. Hosts go on through the third.
name: dead-relays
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
  - {name: search, size_mb: 5, waves_percent: [30, 100], bake_s: 2, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: crash_after, s: 1}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - rollback: {service: search}
faults:
  - {when: {step: 1, hosts_switched_percent: 10}, do: kill, target: {role: infra, region: ap-south}}
  - {when: {step: 2, hosts_switched_percent: 10}, do: pause, target: {role: infra, region: eu-west}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
