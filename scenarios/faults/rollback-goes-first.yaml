# Three rollbacks in a row take the hosts back past the builds that they keep, while another service's download fills their
# links. Fetching the build takes 9.6 s with the links to itself and 19.2 s with half of them, so its deadline lies between.
name: rollback-goes-first
seed: 32
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
  host_mbit: 50
  rack_uplink_mbit: 200
  wan: {mbit: 200, rtt_ms: 40}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 400
  builders: 1
services:
  - {name: search, size_mb: 60, deadline_s: 90, rollback_deadline_s: 18}
  - {name: bulk, size_mb: 250, deadline_s: 240, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {at_s: 60, service: bulk, content: {kind: fresh}, expect: succeeded}
  - rollback: {at_s: 66, service: search}
  - rollback: {at_s: 70, service: search}
  - rollback: {at_s: 74, service: search}
readers: {count: 4, per_s: 1}
writers: {count: 2, per_s: 2}
