# Every kind of fault, trigger and content, on a fleet that is small enough for a laptop.
name: every-fault
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 4, host_mbit: 50}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  wan_overrides:
    - {between: [us-east, ap-south], mbit: 40, rtt_ms: 120, loss_percent: 0.1}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
services:
  - {name: search, size_mb: 20, waves_percent: [25, 100], bake_s: 1, deadline_s: 90, rollback_deadline_s: 20}
  - {name: mail, regions: [us-east, eu-west], size_mb: 2, build_s: 1, deadline_s: 90, rollback_deadline_s: 20, front: inherit}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy, start_s: 0.5}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: ignores_sigterm}, expect: succeeded}
  - ship: {service: search, content: {kind: edit, percent: 5, spots: 10, shifts: true}, expect: succeeded}
  - rollback: {service: search}
  - ship: {service: search, content: {kind: same}, expect: refused}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: never_ready}, expect: rolled_back}
  - commits: {service: mail, count: 6, mean_gap_s: 1, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}, bad: {3: {kind: build_fails}}}
  - wait: {s: 1}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: crash_after, s: 0.5, regions: [eu-west]}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
faults:
  - {when: {at_s: 0}, do: clock_skew, s: -10800, target: {role: controller, count: 1}}
  - {when: {at_s: 0}, do: clock_skew, s: 7200, target: {role: host, percent: 25}}
  - {when: {step: 1, before: true}, do: lie, target: {role: host, count: 2}, for_s: 10}
  - {when: {step: 1, before: true}, do: disk_full, target: {role: host, region: eu-west, count: 1}, for_s: 3}
  - {when: {step: 1, before: true}, do: slow_disk, mb_s: 4, target: {role: host, region: us-east, rack: 1, count: 1}, for_s: 10}
  - {when: {step: 1, "on": build_ready}, do: corrupt, target: {role: store, region: eu-west}}
  - {when: {step: 1, after_s: 1, every_s: 2, times: 5}, do: kill, target: {role: agent, count: 2}, for_s: 1}
  - {when: {step: 2, after_s: 1}, do: power_loss, target: {role: host, count: 2}, for_s: 2}
  - {when: {step: 2, hosts_with_build_percent: 40}, do: wipe, target: {role: host, busiest: true, count: 1}, for_s: 1}
  - {when: {step: 2, hosts_switched_percent: 20}, do: partition, sides: [[ap-south], [us-east, eu-west]], one_way: true, for_s: 4}
  - {when: {step: 2, "on": terminal}, do: join, region: eu-west, count: 2}
  - {when: {step: 3, "on": terminal}, do: corrupt, target: {role: host, count: 2}}
  - {when: {step: 4, "on": rollback_committed}, do: kill, target: {role: infra, region: ap-south}, for_s: 5}
  - {when: {step: 6, after_s: 2}, do: old_disk, age_s: 10, target: {role: controller, leader: true}, for_s: 2}
  - {when: {step: 7, after_s: 2}, do: pause, target: {role: builder, count: 1}, for_s: 5}
  - {when: {step: 7, after_s: 3}, do: isolate, target: {role: store, region: eu-west}, for_s: 3}
  - {when: {step: 10, before: true}, do: slow, mbit: 20, target: {role: host, count: 1}}
  - {when: {step: 10, after_s: 1}, do: power_loss, target: {role: controller}, for_s: 1}
readers: {count: 10, per_s: 2}
