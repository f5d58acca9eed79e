# The shipper's disk is slow. Something fails while it reads each program, or just after.
name: slow-ships
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
    - {name: ap-south, racks: 1, hosts_per_rack: 3}
  host_mbit: 20
  rack_uplink_mbit: 60
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 15, waves_percent: [30, 100], bake_s: 1, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, expect: succeeded}
  - ship: {service: search, content: {kind: relink, percent: 0.5, spots: 5, every_bytes: 256}, shipper: {read_s: 4}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4, dies_s: 3}, expect: refused}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, behaviour: {kind: crash_on_start}, expect: rolled_back}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 4}, expect: refused}
  - wait: {s: 15}
  - ship: {service: search, content: {kind: edit, percent: 2, spots: 5}, shipper: {read_s: 4}, expect: succeeded}
  # Every host holds this build already.
  - ship: {service: search, content: {kind: same}, shipper: {read_s: 4}, expect: succeeded}
faults:
  - {when: {step: 1, after_s: 1.2}, do: kill, target: {leader: true}, for_s: 4}
  - {when: {step: 2, after_s: 1.6}, do: kill, target: {role: store, region: us-east}, for_s: 4}
  - {when: {step: 3, after_s: 2.5}, do: kill, target: {role: agent, count: 4}, for_s: 1}
  # Just as the build begins to spread.
  - {when: {step: 4, after_s: 4.4}, do: power_loss, target: {role: host, count: 3}, for_s: 1}
  - {when: {step: 5, after_s: 3.5}, do: corrupt, target: {role: host, count: 3}}
  - {when: {step: 6, before: true}, do: lie, target: {role: host, count: 2}, for_s: 10}
  # The majority is lost while the shipper reads, so its order is refused.
  - {when: {step: 10, after_s: 3}, do: kill, target: {role: controller, count: 2}, for_s: 15}
readers: {count: 4, per_s: 4}
writers: {count: 4, per_s: 4}
