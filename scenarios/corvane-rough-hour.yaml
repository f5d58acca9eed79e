# For the simulator: the commits and the faults of days/rough.yaml, on the fleet and with the 10 GB of corvane-day.yaml. The rack in repair
# has 3% of the hosts. The floor is 625 s, and the promise 1,800 s.
name: corvane-rough-hour
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 6, hosts_per_rack: 40}
    - {name: us-west, racks: 5, hosts_per_rack: 40}
    - {name: us-central, racks: 4, hosts_per_rack: 40}
    - {name: sa-east, racks: 1, hosts_per_rack: 40}
    - {name: eu-west, racks: 4, hosts_per_rack: 40}
    - {name: eu-north, racks: 4, hosts_per_rack: 40}
    - {name: ap-south, racks: 2, hosts_per_rack: 40}
    - {name: ap-east, racks: 2, hosts_per_rack: 40}
    - {name: au-east, racks: 2, hosts_per_rack: 40}
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  wan_overrides:
    - {between: [us-east, au-east], mbit: 1000, rtt_ms: 200}
    - {between: [eu-west, au-east], mbit: 1000, rtt_ms: 280}
  disk_mb_s: 2000
  controllers: [us-east, us-west, us-central, eu-west, eu-north]
  stores: [us-east, eu-west, us-west]
  store_mbit: 25000
  builders: 40
services:
  - name: search
    size_mb: 10000
    build_s: 300
    start_s: 25
    canary: {groups: 24, hosts_per_group: 9}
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
      content: {kind: relink, percent: 0.1, spots: 10, every_bytes: 1024}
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
  - {when: {at_s: 900}, do: kill, target: {role: host, canary: false, region: eu-west, rack: 2}, for_s: 1500}
  - {when: {at_s: 1500}, do: kill, target: {role: controller, leader: true}, for_s: 300}
  - {when: {at_s: 1900}, do: kill, target: {role: builder, count: 4}, for_s: 300}
  - {when: {at_s: 2400}, do: kill, target: {role: host, canary: true, count: 4}, for_s: 400}
