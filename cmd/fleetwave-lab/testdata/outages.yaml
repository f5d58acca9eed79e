# Each kind of outage, and a killed program, with nothing else going on. The first commit is merged while git cannot be
# reached, and the second while builds fail.
name: outages
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 2}
    - {name: eu-west, racks: 1, hosts_per_rack: 2}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 10}
  controllers: [us-east]
  stores: [us-east, eu-west]
  store_mbit: 200
  builders: 2
services:
  - {name: search, size_mb: 0.1, start_s: 0.5, canary: {groups: 1, hosts_per_group: 2}, deadline_s: 120, rollback_deadline_s: 30}
steps:
  - wait: {s: 12}
  - commits: {service: search, gaps_s: [0, 10, 10], content: {kind: fresh}}
faults:
  - {when: {at_s: 0}, do: outage, of: requests, target: {region: us-east}, flap_s: 1, for_s: 5}
  - {when: {at_s: 0}, do: outage, of: start, target: {region: eu-west}, for_s: 8}
  - {when: {at_s: 1}, do: kill, target: {role: program, canary: true}}
  - {when: {at_s: 6}, do: outage, of: health, target: {region: us-east}, for_s: 5}
  - {when: {step: 2, before: true}, do: outage, of: git, for_s: 5}
  - {when: {step: 2, after_s: 9}, do: outage, of: builds, for_s: 9}
