# Bits flip in the chains on hosts' disks. Cut-off hosts must mend them from memory before they lose power. Others lose power at
# once, and must fetch the damaged chunks. Agents are killed under running programs, which are containers for one service.
name: host-chains-damaged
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
  host_memory_mb: 60
services:
  - {name: search, size_mb: 8, waves_percent: [100], bake_s: 1, deadline_s: 60, rollback_deadline_s: 20}
  - {name: boxed, size_mb: 4, waves_percent: [100], bake_s: 1, deadline_s: 60, rollback_deadline_s: 20, container: true}
steps:
  - ship: {service: boxed, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - wait: {s: 55}
  - ship: {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: boxed, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
faults:
  - {when: {step: 3, after_s: 0}, do: kill, target: {role: agent}, for_s: 1}
  - {when: {step: 5, after_s: 1}, do: isolate, target: {role: host, region: ap-south}, for_s: 52}
  - {when: {step: 5, after_s: 2}, do: corrupt, target: {role: host}}
  - {when: {step: 5, after_s: 2.5}, do: power_loss, target: {role: host, region: eu-west}, for_s: 1}
  - {when: {step: 5, after_s: 24}, do: power_loss, target: {role: host, region: ap-south}, for_s: 1}
readers: {count: 4, per_s: 4}
writers: {count: 4, per_s: 4}
