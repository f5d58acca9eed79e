# Corvane's cold push in proportion: a floor of 16 s, and 5 s to read the program. journal/drafts.md has its figures.
name: slow-shipper
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 6}
    - {name: us-west, racks: 2, hosts_per_rack: 6}
    - {name: eu-west, racks: 2, hosts_per_rack: 6}
    - {name: ap-south, racks: 2, hosts_per_rack: 6}
  host_mbit: 20
  rack_uplink_mbit: 160
  wan: {mbit: 40, rtt_ms: 80}
  controllers: [us-east, us-west, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 100
services:
  - {name: search, size_mb: 40, deadline_s: 180, rollback_deadline_s: 40}
steps:
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 5}}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 5}}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 5}}
