# For the simulator: the first 150 commits of corvane-day on all 120,000 hosts, with the faults of those minutes. The same share
# of hosts reboots.
name: corvane-day-whole-fleet
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 600, hosts_per_rack: 40}
    - {name: us-west, racks: 500, hosts_per_rack: 40}
    - {name: us-central, racks: 450, hosts_per_rack: 40}
    - {name: sa-east, racks: 100, hosts_per_rack: 40}
    - {name: eu-west, racks: 400, hosts_per_rack: 40}
    - {name: eu-north, racks: 350, hosts_per_rack: 40}
    - {name: ap-south, racks: 200, hosts_per_rack: 40}
    - {name: ap-east, racks: 250, hosts_per_rack: 40}
    - {name: au-east, racks: 150, hosts_per_rack: 40}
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
    waves_percent: [10, 100]
    bake_s: 40
    deadline_s: 2700
    rollback_deadline_s: 600
steps:
  - commits:
      service: search
      count: 150
      mean_gap_s: 5.8
      content: {kind: relink, percent: 0.1, spots: 10, every_bytes: 1024}
      fixed_after: 310
      bad:
        26: {kind: build_fails}
        49: {kind: crash_on_start}
        131: {kind: unhealthy_after, s: 20}
faults:
  - {when: {at_s: 1, every_s: 30, times: 45}, do: kill, target: {role: host, canary: false, count: 100}, for_s: 89}
  - {when: {at_s: 900}, do: kill, target: {role: controller, leader: true}, for_s: 300}
