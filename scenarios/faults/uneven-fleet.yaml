# One region holds most hosts, one has a single host behind a poor link, and racks differ. The large region is cut off, the
# lone host loses power, and a build is bad on the lone host alone: under 200 hosts that is one too many.
name: uneven-fleet
seed: 21
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 4, hosts_per_rack: 1, host_mbit: 50}
    - {name: ap-south, racks: 1, hosts_per_rack: 13, rack_uplink_mbit: 50}
    - {name: sa-east, racks: 1, hosts_per_rack: 1, host_mbit: 20}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 60}
  wan_overrides:
    - {between: [us-east, sa-east], mbit: 10, rtt_ms: 250, loss_percent: 1}
  controllers: [us-east, eu-west, sa-east]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 1
services:
  - {name: search, size_mb: 8, waves_percent: [5, 50, 100], bake_s: 3, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: crash_after, s: 1, regions: [sa-east]}, expect: rolled_back}
  - ship: {service: search, content: {kind: edit, percent: 5, spots: 10, shifts: true}, expect: succeeded}
  - rollback: {service: search}
faults:
  - {when: {step: 1, after_s: 1}, do: partition, sides: [[ap-south], [us-east, eu-west, sa-east]], for_s: 8}
  - {when: {step: 1, hosts_switched_percent: 40}, do: power_loss, target: {role: host, region: sa-east}, for_s: 3}
  - {when: {step: 2, after_s: 1}, do: kill, target: {role: host, region: ap-south, busiest: true, count: 3}, for_s: 4}
  - {when: {step: 2, "on": rollback_committed}, do: kill, target: {leader: true}, for_s: 3}
  - {when: {step: 3, hosts_switched_percent: 40}, do: isolate, target: {role: host, region: eu-west, rack: 3}, for_s: 8}
  - {when: {step: 4, before: true}, do: partition, sides: [[sa-east], [us-east, eu-west, ap-south]], for_s: 10}
readers: {count: 10, per_s: 2}
