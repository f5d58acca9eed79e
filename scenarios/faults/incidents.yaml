# A short incident-day. Starts, health checks and builds each fail for a while, and canaries lose their programs. Only
# commit 30 is bad. Nothing else may be blamed or reverted, and every other commit must ship.
name: incidents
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
     deadline_s: 120, rollback_deadline_s: 30, revert_after_s: 5}
steps:
  - commits:
      service: search
      count: 45
      mean_gap_s: 2
      content: {kind: relink, percent: 0.5}
      fixed_after: 15
      bad: {30: {kind: crash_on_start}}
faults:
  - {when: {at_s: 5}, do: outage, of: start, for_s: 8}
  - {when: {at_s: 20}, do: outage, of: health, for_s: 6}
  - {when: {at_s: 32}, do: kill, target: {role: program, canary: true}}
  - {when: {at_s: 38}, do: outage, of: builds, for_s: 6}
