# days/rough.yaml for real processes, with a tenth of its times. It needs 32 idle cores and about 20 minutes: see journal/the-rough-hour-for-real.md.
# Fleetwave's own timeouts do not shrink, so compare a run with the simulator's of this same file. ignore_silent_s is at its least.
name: rough-hour-tenth
seed: 1
fleet:
  regions:
    - {name: us, racks: 4, hosts_per_rack: 25}
    - {name: eu, racks: 3, hosts_per_rack: 20}
    - {name: ap, racks: 10, hosts_per_rack: 4}
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [us, eu, ap]
  stores: [us, eu, ap]
  store_mbit: 25000
  builders: 40
services:
  - name: search
    size_mb: 2
    build_s: 30
    start_s: 2.5
    canary: {groups: 24, hosts_per_group: 2}
    on_culprit: revert
    ignore_silent_s: 10
    waves_percent: [10, 100]
    bake_s: 4
    deadline_s: 270
    rollback_deadline_s: 60
steps:
  - commits:
      service: search
      count: 600
      mean_gap_s: 0.58
      content: {kind: relink}
      fixed_after: 310
      draw:
        - count: 5
          within: 40
          of: [{kind: crash_on_start}, {kind: unhealthy_after, s: 2}, {kind: build_fails}, {kind: unhealthy_after, s: 7}, {kind: crash_after, s: 1}]
        - count: 13
          of: [{kind: build_fails}, {kind: crash_on_start}, {kind: unhealthy_after, s: 2}, {kind: build_fails}, {kind: crash_on_start},
               {kind: unhealthy_after, s: 2}, {kind: build_fails}, {kind: crash_after, s: 1}, {kind: never_ready}]
        - {percent: 2, of: [{kind: build_flaky}]}
faults:
  - {when: {at_s: 90}, do: kill, target: {role: host, canary: false, region: ap, rack: 6}, for_s: 150}
  - {when: {at_s: 150}, do: kill, target: {role: controller, leader: true}, for_s: 30}
  - {when: {at_s: 190}, do: kill, target: {role: builder, count: 4}, for_s: 30}
  - {when: {at_s: 240}, do: kill, target: {role: host, canary: true, count: 4}, for_s: 40}
