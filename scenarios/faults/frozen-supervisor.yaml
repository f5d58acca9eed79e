# Supervisors are frozen and never thawed: at rest, and in the middle of a bake. Their hosts must not count as healthy
# meanwhile, and must serve again within 30 s. One frozen supervisor is no reason to blame a build.
name: frozen-supervisor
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
  - {name: search, size_mb: 2, bake_s: 10, deadline_s: 90, rollback_deadline_s: 20}
  - {name: mail, regions: [ap-south], size_mb: 1, deadline_s: 60, rollback_deadline_s: 20, front: inherit}
steps:
  - wait: {s: 22}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 5}
faults:
  - {when: {at_s: 5}, do: pause, target: {role: supervisor, region: ap-south, count: 1}}
  - {when: {step: 2, hosts_switched_percent: 100}, do: pause, target: {role: supervisor, region: eu-west, count: 1}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
