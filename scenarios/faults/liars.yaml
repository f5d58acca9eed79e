# A store and half the hosts serve wrong bytes, and bits flip in the builds that hosts keep for a rollback.
name: liars
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 4}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 10, waves_percent: [30, 100], bake_s: 2, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: edit, percent: 5, spots: 10, shifts: true}, expect: succeeded}
  - wait: {s: 4}
  - rollback: {service: search}
faults:
  - {when: {at_s: 0}, do: lie, target: {role: host, percent: 50}}
  - {when: {at_s: 0}, do: lie, target: {role: store, region: eu-west}}
  - {when: {step: 3, after_s: 0}, do: corrupt, target: {role: host, count: 4}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
