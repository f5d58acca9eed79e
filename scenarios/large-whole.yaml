# A 10 GB program that shares nothing with the one before it. The links are so fast that hashing and disks set the pace.
# It needs 50 GB under --data and 40 GB under --host-data.
name: large-whole
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: us-west, racks: 0, hosts_per_rack: 0}
  host_mbit: 10000
  rack_uplink_mbit: 10000
  wan: {mbit: 10000, rtt_ms: 2}
  controllers: [us-east, us-east, us-west]
  stores: [us-east, us-west]
  store_mbit: 20000
  builders: 1
services:
  - {name: search, size_mb: 10000, deadline_s: 900, rollback_deadline_s: 200}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
