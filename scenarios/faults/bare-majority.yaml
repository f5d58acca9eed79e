# Two controllers of three go on through restarts and power cuts. Then one of two comes back with an old disk, and later
# with none, while the only other controller that knew everything is away.
name: bare-majority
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
  - {name: search, size_mb: 5, waves_percent: [30, 100], bake_s: 2, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: either}
  - ship: {service: search, content: {kind: fresh}, expect: either}
  - wait: {s: 25}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 35}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 35}
  - ship: {service: search, content: {kind: fresh}, expect: either}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
faults:
  - {when: {at_s: 0}, do: kill, target: {role: controller, region: ap-south}, for_s: 45}
  - {when: {step: 2, hosts_switched_percent: 10}, do: kill, target: {leader: true}, for_s: 1}
  - {when: {step: 3, hosts_switched_percent: 10}, do: power_loss, target: {role: controller}, for_s: 1}
  # ap-south misses some decisions, eu-west forgets them, and us-east, which has them, is away.
  - {when: {step: 5, before: true}, do: isolate, target: {role: controller, region: ap-south}, for_s: 14}
  - {when: {step: 6, after_s: 0}, do: old_disk, age_s: 12, target: {role: controller, region: eu-west}, for_s: 1}
  - {when: {step: 6, after_s: 0}, do: pause, target: {role: controller, region: us-east}, for_s: 22}
  - {when: {step: 7, before: true}, do: isolate, target: {role: controller, region: ap-south}, for_s: 14}
  - {when: {step: 8, after_s: 0}, do: wipe, target: {role: controller, region: eu-west}, for_s: 1}
  - {when: {step: 8, after_s: 0}, do: pause, target: {role: controller, region: us-east}, for_s: 22}
  # The power fails everywhere.
  - {when: {step: 9, hosts_switched_percent: 10}, do: power_loss, target: {role: controller}, for_s: 2}
  - {when: {step: 9, hosts_switched_percent: 10}, do: power_loss, target: {role: store}, for_s: 2}
  - {when: {step: 9, hosts_switched_percent: 10}, do: power_loss, target: {role: infra}, for_s: 2}
  - {when: {step: 9, hosts_switched_percent: 10}, do: power_loss, target: {role: host}, for_s: 2}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
