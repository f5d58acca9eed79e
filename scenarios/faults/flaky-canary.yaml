# One canary's programs keep dying, whatever their build. No commit is bad, and none may be blamed or reverted.
name: flaky-canary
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
  - {name: search, size_mb: 1, build_s: 0.5, canary: {groups: 1, hosts_per_group: 2}, on_culprit: revert, bake_s: 2,
     deadline_s: 120, rollback_deadline_s: 30}
steps:
  - commits:
      service: search
      content: {kind: relink, percent: 0.5}
      gaps_s: [1, 2, 2, 2, 2, 2, 2, 2]
      fixed_after: 1
      bad: {3: {kind: build_flaky}}
faults:
  - {when: {at_s: 2, every_s: 1.3, times: 14}, do: kill, target: {role: supervisor, canary: true, region: eu-west}, for_s: 0.1}
