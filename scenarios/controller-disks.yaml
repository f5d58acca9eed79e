# Far-apart controllers on busy links lose their leader, their disks and their power, while builds keep shipping.
name: controller-disks
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
    - {name: ap-south, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 30, rtt_ms: 300}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
services:
  - {name: search, size_mb: 20, waves_percent: [50, 100], bake_s: 2, deadline_s: 120, rollback_deadline_s: 40}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
faults:
  - {when: {step: 2, after_s: 3}, do: wipe, target: {role: controller, leader: true}, for_s: 6}
  - {when: {step: 3, after_s: 2}, do: disk_full, target: {role: controller, leader: true}, for_s: 10}
  - {when: {step: 3, after_s: 4}, do: corrupt, target: {role: controller, leader: false, count: 1}}
  - {when: {step: 4, after_s: 3}, do: kill, target: {role: controller, region: ap-south}}
  - {when: {step: 4, after_s: 6}, do: power_loss, target: {role: controller, region: us-east}, for_s: 1}
  - {when: {step: 4, after_s: 6}, do: power_loss, target: {role: controller, region: eu-west}, for_s: 1}
