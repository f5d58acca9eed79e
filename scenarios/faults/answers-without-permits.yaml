# Both stores and the leader are dead, so the next leader answers but can grant nothing. One host reboots, and another
# loses its supervisor and its program. Both must serve again within 30 s.
name: answers-without-permits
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
  - {name: search, size_mb: 2, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - wait: {s: 50}
faults:
  - {when: {at_s: 5}, do: kill, target: {role: store}}
  - {when: {at_s: 6}, do: kill, target: {role: controller, leader: true}}
  - {when: {at_s: 12}, do: kill, target: {role: host, region: us-east, count: 1}, for_s: 1}
  - {when: {at_s: 12}, do: kill, target: {role: program, region: ap-south, count: 1}}
  # Each fault draws its own hosts, so this one hits all of the region, to be sure of the host that has lost its program.
  - {when: {at_s: 12}, do: kill, target: {role: supervisor, region: ap-south}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
