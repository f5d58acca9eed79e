# Slow shippers read their programs while a success is being undone, while another rollout is running, and beside another
# service's. Hosts go back to old disks or run out of room, a store is wiped, and the shipper's region loses sight of another.
name: slow-ships-and-rollbacks
seed: 34
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 1}
    - {name: eu-west, racks: 3, hosts_per_rack: 3}
    - {name: ap-south, racks: 1, hosts_per_rack: 5, rack_uplink_mbit: 30}
  host_mbit: 30
  rack_uplink_mbit: 60
  wan: {mbit: 100, rtt_ms: 60}
  controllers: [us-east, us-east, eu-west, eu-west, ap-south]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 12, waves_percent: [20, 100], bake_s: 2, deadline_s: 120, rollback_deadline_s: 20}
  - {name: ads, regions: [eu-west, ap-south], front: tcp, size_mb: 6, waves_percent: [50, 100], bake_s: 1, deadline_s: 120, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 3}, expect: succeeded}
  # Two shippers of one service, of which one dies while it reads.
  - ship: {service: search, at_s: 0.5, content: {kind: fresh}, shipper: {read_s: 9, dies_s: 7}, expect: refused}
  - ship: {service: ads, at_s: 1, content: {kind: fresh}, shipper: {read_s: 4}, expect: succeeded}
  # The rollback comes while this shipper is still reading.
  - ship: {service: search, at_s: 35, content: {kind: edit, percent: 30, spots: 10, shifts: true}, shipper: {read_s: 12}, expect: succeeded}
  - rollback: {service: search, at_s: 40}
  - ship: {service: search, content: {kind: fresh}, shipper: {read_s: 5}, behaviour: {kind: crash_after, s: 1}, expect: rolled_back}
  - ship: {service: search, content: {kind: relink, percent: 0.5, spots: 5, every_bytes: 256}, shipper: {read_s: 5}, expect: succeeded}
faults:
  - {when: {at_s: 2}, do: partition, sides: [[us-east], [ap-south]], for_s: 15}
  - {when: {at_s: 2.5}, do: kill, target: {role: infra, region: eu-west}, for_s: 4}
  - {when: {at_s: 4}, do: old_disk, age_s: 2, target: {role: host, count: 3}, for_s: 1}
  - {when: {at_s: 37}, do: disk_full, target: {role: host, count: 2}, for_s: 12}
  - {when: {at_s: 38}, do: corrupt, target: {role: host, count: 3}}
  - {when: {step: 5, "on": rollback_committed}, do: power_loss, target: {role: controller, leader: true}, for_s: 3}
  - {when: {step: 5, "on": rollback_committed}, do: kill, target: {role: agent, count: 5}, for_s: 1}
  - {when: {step: 6, after_s: 2.5}, do: wipe, target: {role: store, region: eu-west}, for_s: 1}
  - {when: {step: 6, "on": rollback_committed}, do: power_loss, target: {role: host, count: 4}, for_s: 1}
  - {when: {step: 7, after_s: 2.5}, do: corrupt, target: {role: store, region: us-east}}
  - {when: {step: 7, after_s: 3}, do: partition, sides: [[eu-west], [ap-south]], one_way: true, for_s: 15}
readers: {count: 20, per_s: 2}
writers: {count: 6, per_s: 4}
