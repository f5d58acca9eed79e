# One region is cut off from the controllers' only, just as a success is undone. Its three relays still answer, and hear no
# leader. Its hosts must find the relays of the third region in time, and stay with them for the rollout that follows.
name: deaf-region
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 4}
    - {name: ap-south, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [ap-south, ap-south, ap-south]
  stores: [us-east, ap-south]
  store_mbit: 200
  relays_per_region: 3
services:
  - {name: search, size_mb: 2, bake_s: 25, deadline_s: 60, rollback_deadline_s: 15}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
  - rollback: {service: search}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: healthy}, expect: succeeded}
faults:
  - {when: {step: 2, before: true}, do: partition, sides: [[eu-west], [ap-south]]}
