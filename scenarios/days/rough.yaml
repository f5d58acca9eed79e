# For the simulator: ../rough-hour.yaml, with its bad and its flaky commits drawn from the seed.
name: rough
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
    build_s: 300
    start_s: 25
    canary: {groups: 24, hosts_per_group: 2}
    on_culprit: revert
    ignore_silent_s: 60
    waves_percent: [10, 100]
    bake_s: 40
    deadline_s: 2700
    rollback_deadline_s: 600
steps:
  - commits:
      service: search
      count: 600
      mean_gap_s: 5.8
      content: {kind: relink}
      fixed_after: 310
      draw:
        - count: 5
          within: 40
          of: [{kind: crash_on_start}, {kind: unhealthy_after, s: 20}, {kind: build_fails}, {kind: unhealthy_after, s: 70}, {kind: crash_after, s: 10}]
        - count: 13
          of: [{kind: build_fails}, {kind: crash_on_start}, {kind: unhealthy_after, s: 20}, {kind: build_fails}, {kind: crash_on_start},
               {kind: unhealthy_after, s: 20}, {kind: build_fails}, {kind: crash_after, s: 10}, {kind: never_ready}]
        - {percent: 2, of: [{kind: build_flaky}]}
faults:
  - {when: {at_s: 900}, do: kill, target: {role: host, canary: false, region: ap, rack: 6}, for_s: 1500}
  - {when: {at_s: 1500}, do: kill, target: {role: controller, leader: true}, for_s: 300}
  - {when: {at_s: 1900}, do: kill, target: {role: builder, count: 4}, for_s: 300}
  - {when: {at_s: 2400}, do: kill, target: {role: host, canary: true, count: 4}, for_s: 400}
