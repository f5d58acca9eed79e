# A sound commit fails to build once: at the head, where no later commit carries it, and just after a bad one. Each must
# still ship.
name: flaky-build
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
  builders: 2
services:
  - {name: search, size_mb: 1, build_s: 0.5, bake_s: 1, deadline_s: 30, rollback_deadline_s: 20}
steps:
  - commits: {service: search, gaps_s: [0], content: {kind: fresh}, bad: {1: {kind: build_flaky}}}
  - commits:
      service: search
      gaps_s: [0, 4, 0]
      content: {kind: fresh}
      bad: {1: {kind: crash_on_start}, 2: {kind: build_flaky}, 3: {kind: build_fails}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
