# For 252 separate machines, each a rack: 4032 hosts. The three sizes differ only in racks. A floor of 80 s.
name: machines-252
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 63, hosts_per_rack: 16}
    - {name: us-west, racks: 63, hosts_per_rack: 16}
    - {name: eu-west, racks: 63, hosts_per_rack: 16}
    - {name: ap-south, racks: 63, hosts_per_rack: 16}
  host_mbit: 20
  rack_uplink_mbit: 40
  wan: {mbit: 20, rtt_ms: 80}    # for the operator to set
  controllers: [us-east, us-west, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 40
  builders: 1
services:
  - {name: search, size_mb: 200, deadline_s: 400, rollback_deadline_s: 60}
steps:
  - wait: {s: 5}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 5}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
