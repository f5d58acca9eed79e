# One region's hosts are so far away that every ordinary permit arrives dead. Two of them lose power. Then the leader
# changes, and a success is undone.
name: slow-round-trip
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
services:
  - {name: search, size_mb: 2, waves_percent: [100], bake_s: 2, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 30}
  - rollback: {service: search}
  - wait: {s: 20}
faults:
  - {when: {step: 2, before: true}, do: delay, rtt_ms: 2400, target: {role: host, region: ap-south}}
  - {when: {step: 2, after_s: 2}, do: power_loss, target: {role: host, region: ap-south, count: 2}, for_s: 1}
  - {when: {step: 2, after_s: 28}, do: kill, target: {leader: true}, for_s: 5}
