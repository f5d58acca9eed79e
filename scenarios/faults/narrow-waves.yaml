# The goal of an early wave goes only to that wave's hosts. Relays die all the while, so hosts ask another that has told them
# nothing. Builds are taken back in their early waves, by an operator and by a verdict, as hosts lose their memory of them.
name: narrow-waves
seed: 31
fleet:
  regions:
    - {name: us-east, racks: 3, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 8, host_mbit: 50}
    - {name: ap-south, racks: 2, hosts_per_rack: 1}
    - {name: sa-east, racks: 1, hosts_per_rack: 1}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  wan_overrides:
    - {between: [us-east, sa-east], mbit: 20, rtt_ms: 200, loss_percent: 0.5}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 3, waves_percent: [5, 15, 40, 100], bake_s: 4, deadline_s: 120, rollback_deadline_s: 25}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: rolled_back}
  - rollback: {service: search, at_s: 9}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: unhealthy_after, s: 7}, expect: rolled_back}
  - ship: {service: search, content: {kind: edit, percent: 5, spots: 10, shifts: true}, expect: succeeded}
  - rollback: {service: search}
faults:
  - {when: {at_s: 1, every_s: 3, times: 20}, do: kill, target: {role: infra, count: 2}, for_s: 2}
  - {when: {at_s: 7}, do: pause, target: {role: infra, count: 3}, for_s: 6}
  - {when: {step: 1, "on": rollback_committed}, do: kill, target: {role: controller, leader: true}, for_s: 3}
  - {when: {step: 3, hosts_switched_percent: 5}, do: power_loss, target: {role: host, percent: 40}, for_s: 1}
  - {when: {step: 3, hosts_switched_percent: 15}, do: kill, target: {role: controller, leader: true}, for_s: 3}
  - {when: {step: 3, hosts_switched_percent: 15}, do: kill, target: {role: agent, percent: 50}, for_s: 1}
  - {when: {step: 3, hosts_switched_percent: 40}, do: partition, sides: [[eu-west], [us-east]], for_s: 12}
  - {when: {step: 4, hosts_switched_percent: 5}, do: partition, sides: [[sa-east], [us-east, eu-west]], for_s: 20}
  - {when: {step: 4, "on": rollback_committed}, do: kill, target: {role: infra, region: us-east}, for_s: 10}
  - {when: {step: 4, "on": rollback_committed}, do: old_disk, age_s: 5, target: {role: host, count: 5}, for_s: 1}
  - {when: {step: 5, hosts_switched_percent: 15}, do: wipe, target: {role: host, count: 4}, for_s: 1}
  - {when: {step: 6, before: true}, do: partition, sides: [[sa-east], [us-east, eu-west]], one_way: true}
readers: {count: 20, per_s: 2}
writers: {count: 6, per_s: 4}
