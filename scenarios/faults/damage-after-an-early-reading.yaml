# A build of 1 GB is staged early, and must be read when the host's wave comes: no earlier reading may be trusted. Here the hosts of the
# second wave have long held it, when bits flip in every build of every host. The build shares files with the one before it.
# It needs 12 GB under --data.
name: damage-after-an-early-reading
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 1}
  host_mbit: 5000
  rack_uplink_mbit: 10000
  wan: {mbit: 10000, rtt_ms: 10}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 10000
  builders: 1
services:
  - {name: search, size_mb: 1001, files: 4, waves_percent: [30, 100], bake_s: 20, deadline_s: 240, rollback_deadline_s: 60}
steps:
  - ship: {service: search, content: {kind: edit, files: 1}, expect: succeeded}
faults:
  - {when: {step: 1, after_s: 12}, do: corrupt, target: {role: host}}
