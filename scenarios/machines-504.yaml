# machines-5040 with a tenth of the hosts, on the same links, to compare the ship with. It takes 21 separate machines.
name: machines-504
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 63}
    - {name: us-west, racks: 2, hosts_per_rack: 63}
    - {name: eu-west, racks: 2, hosts_per_rack: 63}
    - {name: ap-south, racks: 2, hosts_per_rack: 63}
  host_mbit: 5
  rack_uplink_mbit: 40
  wan: {mbit: 10, rtt_ms: 80}    # for the operator to set
  controllers: [us-east, us-west, eu-west]
  control_mbit: 1000             # reports do not shrink with the links
  stores: [us-east, eu-west]
  store_mbit: 25
  builders: 4
  servers_apart: true
  host_memory_mb: 1              # or each agent would count on its machine's memory
  probe_every_s: 1
services:
  - name: search
    size_mb: 2
    build_s: 5
    canary: {groups: 6, hosts_per_group: 4}
    on_culprit: revert
    revert_after_s: 60
    waves_percent: [10, 100]
    bake_s: 10
    deadline_s: 900
    rollback_deadline_s: 120
steps:
  - ship: {service: search, content: {kind: fresh, size_mb: 200}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh, size_mb: 2}, expect: succeeded}
  - commits:
      service: search
      count: 60
      mean_gap_s: 5.8
      content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}
      fixed_after: 70
      bad:
        5: {kind: crash_on_start}
        11: {kind: build_fails}
        17: {kind: unhealthy_after, s: 3}
        29: {kind: crash_on_start}
        41: {kind: unhealthy_after, s: 3}
readers: {count: 10, per_s: 1}
writers: {count: 2, per_s: 1}
