# The team's own CI makes the builds, which arrive out of order. One commit crashes, and the leader is killed meanwhile.
name: ci-out-of-order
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
  - {name: search, size_mb: 1, build_s: 0.5, ci: {fetch_base: true, jitter_s: 5}, canary: {groups: 2, hosts_per_group: 2},
     on_culprit: revert, bake_s: 2, deadline_s: 120, rollback_deadline_s: 30}
steps:
  - commits:
      service: search
      content: {kind: relink, percent: 0.5}
      gaps_s: [1, 0.5, 0.5, 0.5, 0.5, 0.5, 0.5, 40, 0.5]
      fixed_after: 5
      bad: {4: {kind: crash_on_start}}
faults:
  - {when: {step: 1, after_s: 3}, do: kill, target: {leader: true}, for_s: 5}
