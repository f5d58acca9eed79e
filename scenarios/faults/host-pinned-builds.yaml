# Builds are large enough to be pinned, and assembled in memory, by default. Bits flip in them before a wave, an agent is killed while it
# fills one, hosts lose power while they are cut off, and at last the fleet rolls back.
name: host-pinned-builds
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
  host_mbit: 500
  rack_uplink_mbit: 1000
  wan: {mbit: 1000, rtt_ms: 30}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 2000
services:
  - {name: search, size_mb: 80, waves_percent: [25, 100], bake_s: 3, deadline_s: 120, rollback_deadline_s: 40}
steps:
  - ship: &relink {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: *relink
  - ship: *relink
  - wait: {s: 20}
  - ship: *relink
  - rollback: {service: search}
faults:
  - {when: {step: 1, before: true}, do: lie, target: {role: host, region: us-east, count: 1}, for_s: 20}
  - {when: {step: 2, after_s: 1}, do: corrupt, target: {role: host, region: us-east}}
  - {when: {step: 2, after_s: 4}, do: corrupt, target: {role: host, region: eu-west}}
  - {when: {step: 3, after_s: 1}, do: kill, target: {role: agent, count: 2}, for_s: 1}
  - {when: {step: 6, after_s: 2}, do: isolate, target: {role: host, region: eu-west}, for_s: 15}
  - {when: {step: 6, after_s: 3}, do: power_loss, target: {role: host, region: eu-west}, for_s: 1}
  - {when: {step: 7, after_s: 0.5}, do: kill, target: {role: agent, region: us-east}, for_s: 1}
readers: {count: 4, per_s: 4}
