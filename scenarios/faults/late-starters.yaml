# Rollbacks commit while hosts are still starting the build, or are frozen, or cannot hear that the goal has changed.
name: late-starters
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
  - {name: search, size_mb: 1, waves_percent: [100], bake_s: 20, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy, start_s: 3.5}, expect: rolled_back}
  - rollback: {service: search, at_s: 2}
  - wait: {s: 10}
  - ship: {service: search, at_s: 20, content: {kind: fresh}, behaviour: {kind: healthy, start_s: 1.5}, expect: rolled_back}
  - rollback: {service: search, at_s: 22}
  - wait: {s: 10}
  - ship: {service: search, at_s: 40, content: {kind: fresh}, behaviour: {kind: healthy, start_s: 7}, expect: rolled_back}
  - rollback: {service: search, at_s: 42.5}
  - wait: {s: 12}
faults:
  - {when: {step: 1, after_s: 1.9}, do: isolate, target: {role: host, region: eu-west}, for_s: 8}
  - {when: {step: 4, after_s: 0.4, every_s: 0.2, times: 8}, do: pause, target: {role: host, count: 1}, for_s: 8}
  - {when: {step: 7, after_s: 2.4}, do: isolate, target: {role: host, region: eu-west}, for_s: 12}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
