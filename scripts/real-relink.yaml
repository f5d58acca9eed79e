# builder-relink with a real program. The last step is the relink. Make the programs first: scripts/real-pairs.sh out/real
name: real-relink
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
    - {name: ap-south, racks: 1, hosts_per_rack: 2}
  host_mbit: 5000
  rack_uplink_mbit: 10000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 25000
  builders: 1
services:
  - {name: search, size_mb: 100, deadline_s: 300, rollback_deadline_s: 60}
steps:
  - commits: {service: search, count: 1, gaps_s: [0], content: {kind: file, path: out/real/go-old}}
  - wait: {s: 5}    # for the builder to fetch that base
  - commits: {service: search, count: 1, gaps_s: [0], content: {kind: file, path: out/real/go-new}}
