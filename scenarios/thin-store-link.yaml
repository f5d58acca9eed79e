# Commits that share nothing come four times faster than one build crosses from the first store to the second.
# Trains must still leave: a store that always turned to the newest build would never finish one.
name: thin-store-link
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 4}
    - {name: eu-west, racks: 1, hosts_per_rack: 1}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 20, rtt_ms: 80}
  controllers: [us-east, us-east, us-east]
  stores: [us-east, eu-west]
  store_mbit: 200
services:
  - {name: search, regions: [us-east], size_mb: 10, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - commits:
      service: search
      count: 30
      gaps_s: [1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]
      content: {kind: fresh}
