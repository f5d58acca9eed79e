# Leaders die, freeze and go deaf while many orders are on their way. None that was refused may run.
name: orders-in-flight
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 1}
    - {name: eu-west, racks: 1, hosts_per_rack: 1}
    - {name: ap-south, racks: 1, hosts_per_rack: 1}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 1, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - wait: {s: 75}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
faults:
  - {when: {at_s: 2, every_s: 15, times: 5}, do: kill, target: {leader: true}, for_s: 0.5}
  - {when: {at_s: 7, every_s: 15, times: 5}, do: pause, target: {leader: true}, for_s: 2}
  - {when: {at_s: 12, every_s: 15, times: 5}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 2}
writers: {count: 24, per_s: 10}
