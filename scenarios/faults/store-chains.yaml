# Stores keep relinks as deltas on top of a base. Bits flip in the bases and in the deltas, a store loses power and later its
# disk, and hosts that have lost everything must be given whole chunks. Bases leave the catalogue while builds rest on them.
name: store-chains
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
    - {name: ap-south, racks: 1, hosts_per_rack: 1}
  host_mbit: 200
  rack_uplink_mbit: 400
  wan: {mbit: 200, rtt_ms: 30}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 400
  builders: 2
services:
  - {name: search, size_mb: 8, build_s: 1, waves_percent: [100], bake_s: 2, deadline_s: 90, rollback_deadline_s: 30}
steps:
  - commits: {service: search, count: 40, mean_gap_s: 1.2, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}}
  - wait: {s: 5}
faults:
  - {when: {step: 1, after_s: 6, every_s: 20, times: 2}, do: corrupt, target: {role: store, region: us-east}}
  - {when: {step: 1, after_s: 16}, do: power_loss, target: {role: store, region: eu-west}, for_s: 1}
  - {when: {step: 1, after_s: 20}, do: wipe, target: {role: host, count: 1}, for_s: 1}
  - {when: {step: 1, after_s: 40}, do: wipe, target: {role: store, region: eu-west}, for_s: 1}
  - {when: {step: 2, after_s: 0}, do: power_loss, target: {role: store}, for_s: 1}
  - {when: {step: 2, after_s: 0}, do: wipe, target: {role: host, count: 1}, for_s: 1}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
