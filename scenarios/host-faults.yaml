# What can go wrong on the hosts themselves, under every kind of bad program.
name: host-faults
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 4}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
services:
  - {name: search, size_mb: 5, waves_percent: [25, 100], bake_s: 2, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: ignores_sigterm}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy, start_s: 2.5}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: crash_after, s: 3}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: never_ready}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - rollback: {service: search}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
faults:
  - {when: {step: 1, after_s: 0.3, every_s: 0.5, times: 24}, do: kill, target: {role: agent, count: 2}, for_s: 0.2}
  - {when: {step: 2, after_s: 2}, do: pause, target: {role: host, count: 4}, for_s: 8}
  - {when: {step: 3, before: true}, do: kill, target: {role: infra, region: eu-west}, for_s: 20}
  - {when: {step: 5, "on": terminal}, do: corrupt, target: {role: host, count: 4}}
  - {when: {step: 7, before: true}, do: disk_full, target: {role: host, count: 2}, for_s: 5}
  - {when: {step: 7, after_s: 1}, do: wipe, target: {role: host, count: 1}, for_s: 1}
  - {when: {step: 8, hosts_switched_percent: 50}, do: isolate, target: {role: host, region: ap-south}, for_s: 14}
  - {when: {step: 8, hosts_switched_percent: 50}, do: power_loss, target: {role: host, region: ap-south, count: 2}, for_s: 1}
