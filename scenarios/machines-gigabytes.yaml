# For 21 separate machines, each with one host, and three canaries: a stream of commits of 1.8 GB, of which two are bad. Meanwhile the
# operator cuts the power of some hosts, of a store and of the leader.
name: machines-gigabytes
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 7, hosts_per_rack: 1}
    - {name: us-west, racks: 7, hosts_per_rack: 1}
    - {name: eu-west, racks: 7, hosts_per_rack: 1}
  host_mbit: 400
  rack_uplink_mbit: 800
  wan: {mbit: 400, rtt_ms: 80}    # for the operator to set
  controllers: [us-east, us-west, eu-west]
  stores: [us-east, eu-west, us-west]
  store_mbit: 800
  builders: 2
  builder_mbit: 800               # so that they do not share the first store's disk
  host_memory_mb: 9000
  cores: {store: 8, builder: 8, host: 4}
services:
  - name: search
    size_mb: 1800
    build_s: 30
    canary: {groups: 3, hosts_per_group: 1}
    on_culprit: revert
    waves_percent: [25, 100]
    bake_s: 10
    deadline_s: 450
    rollback_deadline_s: 100
steps:
  - commits:
      service: search
      count: 30
      mean_gap_s: 20
      content: {kind: relink, percent: 0.1, spots: 10, every_bytes: 1024}
      fixed_after: 10
      bad:
        6: {kind: crash_on_start}
        17: {kind: unhealthy_after, s: 3}
readers: {count: 10, per_s: 1}
writers: {count: 2, per_s: 1}
