# For 252 separate machines, each a rack: 4,032 hosts and 24 canaries. A ship of 200 MB, with a floor of 80 s, and then commits that
# relink that program, of which two are bad. It is played with --sample-use, to see where the time goes.
name: machines-phases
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
  builders: 4
services:
  - name: search
    size_mb: 200
    build_s: 10
    canary: {groups: 6, hosts_per_group: 4}
    on_culprit: revert
    waves_percent: [10, 100]
    bake_s: 5
    deadline_s: 600
    rollback_deadline_s: 120
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - commits:
      service: search
      count: 30
      mean_gap_s: 5.8
      content: {kind: relink, percent: 0.5, spots: 20, every_bytes: 256}
      fixed_after: 40
      bad:
        8: {kind: crash_on_start}
        19: {kind: build_fails}
