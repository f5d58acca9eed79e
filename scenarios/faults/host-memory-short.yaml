# Hosts have memory for one build, where a switch needs two, so builds go to memory and to the disk by turns. Meanwhile hosts
# lose power, come back with an old disk or none, and have their disks filled.
name: host-memory-short
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
    - {name: ap-south, racks: 1, hosts_per_rack: 2}
  host_mbit: 200
  rack_uplink_mbit: 400
  wan: {mbit: 200, rtt_ms: 30}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 400
  builders: 1
  host_memory_mb: 12
services:
  - {name: search, size_mb: 8, build_s: 1, waves_percent: [50, 100], bake_s: 1, deadline_s: 90, rollback_deadline_s: 30}
steps:
  - commits: {service: search, count: 24, mean_gap_s: 2, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, bad: {9: {kind: crash_on_start}}, fixed_after: 2}
faults:
  - {when: {step: 1, after_s: 5, every_s: 9, times: 5}, do: power_loss, target: {role: host, count: 1}, for_s: 1}
  - {when: {step: 1, after_s: 8, every_s: 9, times: 4}, do: kill, target: {role: agent, count: 2}, for_s: 1}
  - {when: {step: 1, after_s: 20}, do: old_disk, age_s: 10, target: {role: host, count: 1}, for_s: 1}
  - {when: {step: 1, after_s: 28}, do: disk_full, target: {role: host, count: 1}, for_s: 5}
  - {when: {step: 1, after_s: 36}, do: wipe, target: {role: host, count: 1}, for_s: 1}
readers: {count: 4, per_s: 4}
writers: {count: 4, per_s: 4}
