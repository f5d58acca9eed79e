# Programs serve from a child in a session of its own, and leave it behind. They must run, behind a proxy and on an
# inherited socket. No child may outlive a rollback, a later build, or the supervisor.
name: forks-away
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
    - {name: ap-south, racks: 1, hosts_per_rack: 3}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: mail, size_mb: 1, bake_s: 2, deadline_s: 30, rollback_deadline_s: 20, front: inherit}
  - {name: search, size_mb: 1, bake_s: 2, deadline_s: 30, rollback_deadline_s: 20}
steps:
  - ship: {service: mail, content: {kind: fresh}, behaviour: {kind: forks_away}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: forks_away}, expect: succeeded}
  - wait: {s: 8}
  - rollback: {service: mail}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 10}
faults:
  - {when: {step: 3, after_s: 4}, do: kill, target: {role: supervisor, region: eu-west, count: 1}}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
