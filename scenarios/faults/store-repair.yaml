# A build is not ready while a store is away, and copies that are lost or damaged after the publish are put back.
name: store-repair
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
  - wait: {s: 10}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 5}
faults:
  - {when: {step: 1, before: true}, do: kill, target: {role: store, region: eu-west}, for_s: 10}
  - {when: {step: 2, after_s: 0}, do: wipe, target: {role: store, region: us-east}, for_s: 1}
  - {when: {step: 4, after_s: 0}, do: corrupt, target: {role: store, region: eu-west}}
  - {when: {step: 4, after_s: 1}, do: wipe, target: {role: host, region: eu-west}, for_s: 1}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
