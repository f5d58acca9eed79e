# For 16 separate machines: rollouts for the operator's faults to strike. journal/measurements-at-0.2.0.md lists those that were used.
name: machines-faults
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 4, hosts_per_rack: 16}
    - {name: us-west, racks: 4, hosts_per_rack: 16}
    - {name: eu-west, racks: 4, hosts_per_rack: 16}
    - {name: ap-south, racks: 4, hosts_per_rack: 16}
  host_mbit: 20
  rack_uplink_mbit: 40
  wan: {mbit: 20, rtt_ms: 80}    # for the operator to set
  controllers: [us-east, us-west, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 40
  builders: 1
services:
  - {name: search, size_mb: 50, waves_percent: [10, 50, 100], bake_s: 5, deadline_s: 300, rollback_deadline_s: 60}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: unhealthy_after, s: 3}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - rollback: {service: search}
  - wait: {s: 20}
readers: {count: 10, per_s: 1}
writers: {count: 4, per_s: 1}
