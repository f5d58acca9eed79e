# The controllers reach no host, relay or store, and still end the rollout in time: first all three, then a bare majority.
name: majority-alone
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
  - {name: search, size_mb: 5, waves_percent: [30, 100], bake_s: 2, deadline_s: 25, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: rolled_back}
  - wait: {s: 15}
  - ship: {service: search, content: {kind: fresh}, expect: rolled_back}
faults:
  - {when: {step: 1, hosts_switched_percent: 10}, do: isolate, target: {role: host}, for_s: 30}
  - {when: {step: 1, hosts_switched_percent: 10}, do: isolate, target: {role: infra}, for_s: 30}
  - {when: {step: 1, hosts_switched_percent: 10}, do: isolate, target: {role: store}, for_s: 30}
  - {when: {step: 3, hosts_switched_percent: 10}, do: isolate, target: {role: host}, for_s: 40}
  - {when: {step: 3, hosts_switched_percent: 10}, do: isolate, target: {role: infra}, for_s: 40}
  - {when: {step: 3, hosts_switched_percent: 10}, do: isolate, target: {role: store}, for_s: 40}
  - {when: {step: 3, hosts_switched_percent: 10}, do: kill, target: {leader: true}, for_s: 40}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
