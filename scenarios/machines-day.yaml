# For 252 separate machines, each a rack: 1,008 hosts and 12 canaries. A ship, some minutes of commits of which three are
# bad, and another ship, during which the operator kills the leader's machine.
name: machines-day
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 63, hosts_per_rack: 4}
    - {name: us-west, racks: 63, hosts_per_rack: 4}
    - {name: eu-west, racks: 63, hosts_per_rack: 4}
    - {name: ap-south, racks: 63, hosts_per_rack: 4}
  host_mbit: 20
  rack_uplink_mbit: 40
  wan: {mbit: 40, rtt_ms: 80}    # for the operator to set
  controllers: [us-east, us-west, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 80
  builders: 4
services:
  - name: search
    size_mb: 50
    build_s: 5
    canary: {groups: 6, hosts_per_group: 2}
    on_culprit: revert
    waves_percent: [25, 100]
    bake_s: 5
    deadline_s: 300
    rollback_deadline_s: 60
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - commits:
      service: search
      count: 24
      mean_gap_s: 4
      content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}
      fixed_after: 40
      bad:
        5: {kind: crash_on_start}
        11: {kind: build_fails}
        17: {kind: unhealthy_after, s: 1}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
readers: {count: 10, per_s: 1}
writers: {count: 2, per_s: 1}
