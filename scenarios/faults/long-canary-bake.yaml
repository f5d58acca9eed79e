# Canaries must serve the whole bake. It is long, because ending a run waits about 2 s for permits to run out, and that wait would
# make up for a short bake that was cut.
name: long-canary-bake
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 40}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 2
services:
  - {name: search, size_mb: 1, build_s: 0.5, canary: {groups: 2, hosts_per_group: 2}, bake_s: 8, deadline_s: 120, rollback_deadline_s: 30}
steps:
  - commits:
      service: search
      content: {kind: relink, percent: 0.5}
      gaps_s: [1, 1]
