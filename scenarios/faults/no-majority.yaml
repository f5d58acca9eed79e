# Without a majority a ship is refused, and does not run when the majority is back. Hosts that reboot meanwhile come up.
name: no-majority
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
  - {name: search, size_mb: 5, waves_percent: [30, 100], bake_s: 2, deadline_s: 60, rollback_deadline_s: 20}
steps:
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
  - wait: {s: 8}
  - ship: {service: search, content: {kind: fresh}, expect: refused}
  - wait: {s: 50}
  - ship: {service: search, content: {kind: fresh}, expect: succeeded}
faults:
  - {when: {step: 2, after_s: 4}, do: kill, target: {role: controller, region: eu-west}, for_s: 45}
  - {when: {step: 2, after_s: 4}, do: pause, target: {role: controller, region: ap-south}, for_s: 45}
  - {when: {step: 2, after_s: 6}, do: power_loss, target: {role: host, count: 2}, for_s: 1}
readers: {count: 6, per_s: 4}
writers: {count: 6, per_s: 4}
