# Hosts keep four relinks as a chain of deltas, and run them from memory. Some are cut off and lose power twice, and must
# make their last good build again from the disk alone. Later the whole fleet loses power, and then rolls back.
name: host-chains-cut-off
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
    - {name: ap-south, racks: 1, hosts_per_rack: 2}
  host_mbit: 200
  rack_uplink_mbit: 400
  wan: {mbit: 200, rtt_ms: 30}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 400
  builders: 1
  host_memory_mb: 40
services:
  - {name: search, size_mb: 8, waves_percent: [100], bake_s: 1, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - wait: {s: 48}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - wait: {s: 10}
  - rollback: {service: search}
faults:
  - {when: {step: 5, after_s: 4}, do: isolate, target: {role: host, region: ap-south}, for_s: 42}
  - {when: {step: 5, after_s: 4, every_s: 3.5, times: 2}, do: power_loss, target: {role: host, region: ap-south}, for_s: 1}
  - {when: {step: 7, after_s: 2}, do: power_loss, target: {role: host}, for_s: 1}
readers: {count: 4, per_s: 4}
writers: {count: 4, per_s: 4}
