# Hosts on a candidate are cut off and lose power, and must come up on the last good build. Then they miss its rollback.
name: reboot-cut-off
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
  - {name: search, size_mb: 5, waves_percent: [100], bake_s: 20, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: rolled_back}
  - rollback: {service: search, at_s: 12}
  - wait: {s: 35}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
faults:
  - {when: {step: 1, hosts_switched_percent: 100}, do: isolate, target: {role: host, region: ap-south}, for_s: 42}
  - {when: {step: 1, hosts_switched_percent: 100}, do: power_loss, target: {role: host, region: ap-south, count: 2}, for_s: 1}
  - {when: {step: 3, after_s: 2}, do: power_loss, target: {role: host, region: ap-south, count: 1}, for_s: 1}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
