# An operator caps the one link between two regions at a fifth of its rate. The cap must hold for one service, for two at once,
# and while the hosts and the store that carry the bytes are killed, frozen and cut off.
name: wan-cap
seed: 31
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 3}
    - {name: eu-west, racks: 2, hosts_per_rack: 3}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  wan_cap_mbit: 20
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 40, deadline_s: 180, rollback_deadline_s: 20}
  - {name: mail, size_mb: 20, deadline_s: 180, rollback_deadline_s: 20}
steps:
  - ship: {at_s: 0, service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {at_s: 30, service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {at_s: 30, service: mail, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
faults:
  - {when: {step: 4, after_s: 2, every_s: 4, times: 3}, do: kill, target: {role: host, region: eu-west, count: 2}, for_s: 3}
  - {when: {step: 4, after_s: 4}, do: isolate, target: {role: host, region: eu-west, rack: 0}, for_s: 6}
  - {when: {step: 4, after_s: 6}, do: pause, target: {role: store, region: eu-west}, for_s: 4}
  - {when: {step: 4, after_s: 8}, do: kill, target: {role: infra, region: eu-west}, for_s: 3}
readers: {count: 4, per_s: 1}
writers: {count: 2, per_s: 2}
