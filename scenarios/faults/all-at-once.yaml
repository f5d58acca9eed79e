# Many faults strike in the same instant, under readers and writers: in a transfer, in a switch, and as a rollback commits.
name: all-at-once
seed: 23
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, us-east, eu-west, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 16, waves_percent: [25, 100], bake_s: 3, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: unhealthy_after, s: 1}, expect: rolled_back}
  - ship: {service: search, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}, expect: succeeded}
  - rollback: {service: search}
faults:
  - {when: {step: 1, before: true}, do: lie, target: {role: host, count: 3}}
  - {when: {step: 1, after_s: 1}, do: power_loss, target: {role: controller, leader: true}, for_s: 5}
  - {when: {step: 1, after_s: 1}, do: power_loss, target: {role: store, region: us-east}, for_s: 4}
  - {when: {step: 1, after_s: 1}, do: wipe, target: {role: host, count: 2}, for_s: 2}
  - {when: {step: 1, after_s: 1}, do: clock_skew, s: 2592000, target: {role: controller, region: eu-west}}
  - {when: {step: 1, hosts_switched_percent: 25}, do: kill, target: {role: agent, percent: 50}, for_s: 2}
  - {when: {step: 1, hosts_switched_percent: 25}, do: pause, target: {role: infra, percent: 50}, for_s: 6}
  - {when: {step: 1, hosts_switched_percent: 25}, do: partition, sides: [[others], [leader]], one_way: true, for_s: 6}
  - {when: {step: 2, "on": rollback_committed}, do: wipe, target: {role: controller, leader: true}, for_s: 2}
  - {when: {step: 2, "on": rollback_committed}, do: kill, target: {role: store}, for_s: 6}
  - {when: {step: 2, "on": rollback_committed}, do: old_disk, age_s: 3, target: {role: host, count: 4}, for_s: 1}
  - {when: {step: 2, "on": rollback_committed}, do: kill, target: {role: infra}, for_s: 4}
  - {when: {step: 4, "on": rollback_committed}, do: power_loss, target: {role: controller}, for_s: 2}
  - {when: {step: 4, "on": rollback_committed}, do: power_loss, target: {role: host, percent: 50}, for_s: 1}
  - {when: {step: 4, "on": rollback_committed}, do: corrupt, target: {role: host, count: 3}}
readers: {count: 50, per_s: 2}
writers: {count: 12, per_s: 5}
