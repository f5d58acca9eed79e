# Everything that can happen to a store, during a publish and after it, under a stream of commits.
name: store-faults
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 4}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 4}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
services:
  - {name: search, size_mb: 20, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - commits: {service: search, count: 20, mean_gap_s: 2, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}}
faults:
  # The first store is wiped while it has the only copy, and then corrupted while it has the only copy.
  - {when: {step: 1, after_s: 1}, do: wipe, target: {role: store, region: us-east}, for_s: 2}
  - {when: {step: 2, after_s: 1}, do: corrupt, target: {role: store, region: us-east}}
  - {when: {step: 3, before: true}, do: pause, target: {role: store, region: us-east}, for_s: 8}
  - {when: {step: 4, after_s: 3}, do: kill, target: {role: store, region: us-east}, for_s: 4}
  - {when: {step: 4, after_s: 11}, do: wipe, target: {role: store, region: eu-west}, for_s: 2}
  - {when: {step: 4, after_s: 19}, do: disk_full, target: {role: store, region: us-east}, for_s: 6}
  - {when: {step: 4, after_s: 29}, do: corrupt, target: {role: store, region: eu-west}}
  - {when: {step: 4, after_s: 33}, do: old_disk, age_s: 10, target: {role: store, region: us-east}, for_s: 2}
readers: {count: 20, per_s: 1}
