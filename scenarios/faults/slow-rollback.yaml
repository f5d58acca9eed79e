# Hosts get round trips that are longer than an ordinary permit, and lose no packet. They must still follow a rollback,
# and one that loses its program must serve again within 30 s.
name: slow-rollback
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
  - {name: search, size_mb: 2, deadline_s: 60, rollback_deadline_s: 20}
  - {name: cache, regions: [eu-west], size_mb: 1, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 5}
  - rollback: {service: search}
  - wait: {at_s: 12, s: 45}
faults:
  - {when: {step: 2, after_s: 4}, do: delay, rtt_ms: 2100, target: {role: host, region: eu-west}}
  - {when: {step: 2, after_s: 4}, do: delay, rtt_ms: 2800, target: {role: host, region: ap-south, count: 2}}
  - {when: {step: 3, after_s: 1}, do: kill, target: {role: program, region: eu-west, count: 1}}
  # Each fault draws its own hosts, so this one hits all of the region, to be sure of the host that has lost its program.
  - {when: {step: 3, after_s: 1}, do: kill, target: {role: supervisor, region: eu-west}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
