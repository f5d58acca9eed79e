# Programs try to write to their own build, and must not be able to. One that crashes afterwards must get a verdict, and
# not be excused as a damaged disk. One that serves on must succeed, and start whole after a reboot.
name: writes-to-build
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
  - {name: search, size_mb: 2, waves_percent: [30, 100], bake_s: 2, deadline_s: 40, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: writes_to_build, s: 0.1}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: writes_to_build}, expect: succeeded}
  - wait: {s: 8}
faults:
  - {when: {step: 3, after_s: 4}, do: kill, target: {role: host, count: 2}, for_s: 1}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
