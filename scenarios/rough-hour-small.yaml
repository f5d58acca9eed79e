# days/rough.yaml for real processes on four cores: a tenth of its times, and a quarter of its builders and of its rate of commits. It takes up to
# twenty minutes. Fleetwave's own timeouts do not shrink, so compare a run with the simulator's of this same file.
name: rough-hour-small
seed: 1
fleet:
  regions:
    - {name: us, racks: 1, hosts_per_rack: 4}
    - {name: eu, racks: 1, hosts_per_rack: 4}
    - {name: ap, racks: 3, hosts_per_rack: 2}
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [us, eu, ap]
  stores: [us, eu, ap]
  store_mbit: 25000
  builders: 10
services:
  - name: search
    size_mb: 2
    build_s: 30
    start_s: 2.5
    canary: {groups: 7, hosts_per_group: 2}
    on_culprit: revert
    ignore_silent_s: 10
    waves_percent: [10, 100]
    bake_s: 4
    deadline_s: 270
    rollback_deadline_s: 60
steps:
  - commits:
      service: search
      count: 120
      mean_gap_s: 2.32
      content: {kind: relink}
      fixed_after: 78
      draw:
        - {count: 2, within: 10, of: [{kind: crash_on_start}, {kind: build_fails}]}
        - {count: 2, of: [{kind: unhealthy_after, s: 2}, {kind: build_fails}]}
        - {percent: 2, of: [{kind: build_flaky}]}
faults:
  - {when: {at_s: 90}, do: kill, target: {role: host, canary: false, region: ap, rack: 2}, for_s: 150}
  - {when: {at_s: 150}, do: kill, target: {role: controller, leader: true}, for_s: 30}
  - {when: {at_s: 190}, do: kill, target: {role: builder, count: 1}, for_s: 30}
  - {when: {at_s: 240}, do: kill, target: {role: host, canary: true, count: 1}, for_s: 40}
