# Every wall clock is hours wrong, some change in mid-rollout, and leaders hand over between them.
name: wrong-clocks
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
  - {name: search, size_mb: 5, waves_percent: [30, 100], bake_s: 2, deadline_s: 30, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: crash_on_start}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - commits: {service: search, count: 3, mean_gap_s: 1, content: {kind: fresh}}
  - rollback: {service: search}
faults:
  - {when: {at_s: 0}, do: clock_skew, s: -18000, target: {role: controller, region: us-east}}
  - {when: {at_s: 0}, do: clock_skew, s: 25200, target: {role: controller, region: eu-west}}
  - {when: {at_s: 0}, do: clock_skew, s: 10800, target: {role: host, region: us-east}}
  - {when: {at_s: 0}, do: clock_skew, s: -10800, target: {role: host, region: ap-south}}
  - {when: {at_s: 0}, do: clock_skew, s: -7200, target: {role: infra}}
  - {when: {at_s: 0}, do: clock_skew, s: 14400, target: {role: store}}
  - {when: {at_s: 0}, do: clock_skew, s: -14400, target: {role: builder}}
  - {when: {step: 1, hosts_switched_percent: 10}, do: kill, target: {leader: true}, for_s: 2}
  # The deadline must hold across three leaders.
  - {when: {step: 3, before: true}, do: pause, target: {role: host, count: 1}, for_s: 31}
  - {when: {step: 3, after_s: 4, every_s: 10, times: 2}, do: kill, target: {leader: true}, for_s: 1}
  - {when: {step: 4, hosts_switched_percent: 10}, do: clock_skew, s: 36000, target: {leader: true}, for_s: 2}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
