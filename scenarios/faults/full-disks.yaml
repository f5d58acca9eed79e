# A disk fills up under each role in turn. A host with a full disk still rolls back.
name: full-disks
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
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: either}
  - commits: {service: search, count: 4, mean_gap_s: 1, content: {kind: fresh}}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - rollback: {service: search}
faults:
  - {when: {step: 1, before: true}, do: disk_full, target: {role: host, count: 3}, for_s: 8}
  - {when: {step: 2, before: true}, do: disk_full, target: {role: store}, for_s: 8}
  - {when: {step: 3, after_s: 1}, do: disk_full, target: {leader: true}, for_s: 10}
  - {when: {step: 4, after_s: 1}, do: disk_full, target: {role: controller}, for_s: 8}
  - {when: {step: 5, before: true}, do: disk_full, target: {role: builder}, for_s: 8}
  - {when: {step: 6, before: true}, do: disk_full, target: {role: infra}, for_s: 8}
  - {when: {step: 7, before: true}, do: disk_full, target: {role: host}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
