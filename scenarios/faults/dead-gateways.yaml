# Regions of several racks, none alike. In each transfer the hosts that have sent most, or whole racks, die, freeze, crawl or
# lie, while one pair of regions cannot reach each other and a store is away.
name: dead-gateways
seed: 32
fleet:
  regions:
    - {name: us-east, racks: 2, hosts_per_rack: 2}
    - {name: eu-west, racks: 5, hosts_per_rack: 2}
    - {name: ap-south, racks: 3, hosts_per_rack: 4, rack_uplink_mbit: 40}
    - {name: sa-east, racks: 2, hosts_per_rack: 1, host_mbit: 20}
  host_mbit: 30
  rack_uplink_mbit: 60
  wan: {mbit: 40, rtt_ms: 80}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 100
  builders: 1
services:
  - {name: search, size_mb: 20, waves_percent: [10, 100], bake_s: 2, deadline_s: 120, rollback_deadline_s: 30}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 5}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - rollback: {service: search}
faults:
  - {when: {step: 1, after_s: 3}, do: kill, target: {role: host, region: ap-south, busiest: true, count: 4}, for_s: 15}
  - {when: {step: 1, after_s: 3}, do: isolate, target: {role: host, region: eu-west, rack: 0}, for_s: 15}
  - {when: {step: 1, after_s: 4}, do: partition, sides: [[ap-south], [us-east]], for_s: 25}
  - {when: {step: 1, after_s: 5}, do: pause, target: {role: host, region: eu-west, busiest: true, count: 3}, for_s: 10}
  - {when: {step: 2, before: true}, do: lie, target: {role: host, region: ap-south, rack: 0}, for_s: 20}
  - {when: {step: 2, after_s: 3}, do: slow, mbit: 1, target: {role: host, region: eu-west, busiest: true, count: 4}, for_s: 15}
  - {when: {step: 2, after_s: 5}, do: kill, target: {role: agent, region: ap-south, busiest: true, count: 4}, for_s: 3}
  - {when: {step: 2, after_s: 5}, do: kill, target: {role: controller, leader: true}, for_s: 5}
  - {when: {step: 2, "on": build_ready}, do: kill, target: {role: store, region: us-east}, for_s: 10}
  # From here on sa-east reaches no store and only one other region.
  - {when: {step: 3, before: true}, do: partition, sides: [[sa-east], [us-east, eu-west]]}
  - {when: {step: 3, after_s: 3}, do: wipe, target: {role: host, region: ap-south, rack: 1}, for_s: 4}
  - {when: {step: 3, after_s: 4}, do: corrupt, target: {role: host, region: eu-west, count: 4}}
readers: {count: 20, per_s: 2}
writers: {count: 4, per_s: 4}
