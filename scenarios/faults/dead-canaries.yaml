# Every canary is dead, so the train must go on by its waves, and blame no sound commit.
name: dead-canaries
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 40}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 3
services:
  - {name: search, size_mb: 1, build_s: 0.5, canary: {groups: 2, hosts_per_group: 2}, on_culprit: revert, bake_s: 2,
     deadline_s: 120, rollback_deadline_s: 30}
steps:
  - commits:
      service: search
      content: {kind: relink, percent: 0.5}
      gaps_s: [1, 3, 6, 6]
      fixed_after: 1
      bad: {3: {kind: crash_on_start}}
faults:
  - {when: {step: 1, before: true}, do: kill, target: {role: host, canary: true}}
