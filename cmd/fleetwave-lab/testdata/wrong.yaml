# The lab must fail this: the build is bad, and the fault comes after the end.
fleet:
  regions:
    - {name: a, racks: 1, hosts_per_rack: 1}
    - {name: b, racks: 1, hosts_per_rack: 1}
  host_mbit: 100
  rack_uplink_mbit: 100
  wan: {mbit: 100, rtt_ms: 10}
  controllers: [a, a, b]
  stores: [a, b]
  store_mbit: 100
  builders: 0
services:
  - {name: search, size_mb: 1, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - ship: {service: search, behaviour: {kind: crash_on_start}, expect: succeeded}
faults:
  - {when: {at_s: 3600}, do: kill, target: {role: host}}
