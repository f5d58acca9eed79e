# The leader and its region can be heard but not hear at each step of a rollout.
name: leader-deaf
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
  - {name: quick, size_mb: 1, waves_percent: [100], bake_s: 0, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: quick, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 4}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 4}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: crash_after, s: 0.5}, expect: rolled_back}
  - wait: {s: 4}
  - rollback: {service: search}
  - wait: {s: 4}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - rollback: {service: search}
  - wait: {s: 4}
faults:
  # The order.
  - {when: {step: 1, after_s: 0.2}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # The transfer.
  - {when: {step: 2, hosts_with_build_percent: 30}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # Readiness.
  - {when: {step: 3, "on": build_ready}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # The first wave.
  - {when: {step: 4, hosts_switched_percent: 10}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # The last wave.
  - {when: {step: 5, hosts_switched_percent: 60}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # The attestation and the ending, which follow the last switch at once.
  - {when: {step: 6, hosts_switched_percent: 100}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # Just after the ending.
  - {when: {step: 8, "on": terminal}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # The verdict.
  - {when: {step: 10, hosts_switched_percent: 10}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # An operator's order.
  - {when: {step: 12, after_s: 0.1}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
  # Just after a rollback.
  - {when: {step: 15, "on": rollback_committed}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 4}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
