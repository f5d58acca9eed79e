# Large relinks are shipped whole, and the first store keeps them as deltas of its own making. The links are so fast that chunks are hashed in
# batches. Bits flip in the bases, stores lose power in mid-upload, and a host lies. At the end only the first store has the build.
name: store-whole-uploads
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
  host_mbit: 1000
  rack_uplink_mbit: 2000
  wan: {mbit: 1000, rtt_ms: 30}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 2000
services:
  - {name: search, size_mb: 80, deadline_s: 180, rollback_deadline_s: 40}
steps:
  - ship: &relink {service: search, content: {kind: relink, percent: 1, spots: 5, every_bytes: 256}, expect: succeeded}
  - ship: *relink
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: *relink
  - ship: *relink
  - wait: {s: 5}
faults:
  - {when: {step: 1, before: true}, do: lie, target: {role: host, region: us-east, count: 1}}
  - {when: {step: 1, before: true}, do: corrupt, target: {role: store, region: us-east}}
  - {when: {step: 2, after_s: 0.4}, do: power_loss, target: {role: store, region: us-east}, for_s: 1}
  - {when: {step: 3, after_s: 1}, do: kill, target: {role: agent, region: eu-west, count: 1}, for_s: 1}
  - {when: {step: 4, "on": build_ready}, do: power_loss, target: {role: store}, for_s: 1}
  - {when: {step: 6, after_s: 0}, do: power_loss, target: {role: store, region: us-east}, for_s: 1}
  - {when: {step: 6, after_s: 0}, do: wipe, target: {role: store, region: eu-west}, for_s: 1}
  - {when: {step: 6, after_s: 0}, do: wipe, target: {role: host}, for_s: 1}
readers: {count: 6, per_s: 4}
