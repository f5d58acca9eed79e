# Hosts join, or come back empty, while a relink goes out as a delta. They have no base, and should get the whole build from
# their neighbours: see wan_copies_per_region, which step 1 gives for the same change without them.
name: newcomers
seed: 24
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
    - {name: ap-south, racks: 2, hosts_per_rack: 3}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 40, waves_percent: [25, 100], bake_s: 6, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}, expect: succeeded}
  - rollback: {service: search}
faults:
  - {when: {step: 2, before: true}, do: wipe, target: {role: host, region: ap-south, count: 3}, for_s: 0.5}
  - {when: {step: 3, before: true}, do: join, region: ap-south, count: 3}
  - {when: {step: 3, after_s: 0.2}, do: wipe, target: {role: host, region: ap-south, busiest: true, count: 1}, for_s: 0.5}
