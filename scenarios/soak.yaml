# A day of commits, one in a hundred of them bad, in a quarter of an hour. result.json's footprints show what grows.
name: soak
seed: 1
fleet:
  regions:
    - {name: us-east, racks: 1, hosts_per_rack: 3}
    - {name: eu-west, racks: 1, hosts_per_rack: 3}
  host_mbit: 1000
  rack_uplink_mbit: 1000
  wan: {mbit: 1000, rtt_ms: 10}
  controllers: [us-east, us-east, eu-west]
  stores: [us-east, eu-west]
  store_mbit: 1000
services:
  - {name: search, size_mb: 0.2, waves_percent: [30, 100], bake_s: 1, deadline_s: 90, rollback_deadline_s: 20}
steps:
  - commits:
      service: search
      count: 5000
      mean_gap_s: 0.18
      content: {kind: edit, percent: 1, spots: 3}
      fixed_after: 8
      bad:
        42: {kind: crash_on_start}
        155: {kind: build_fails}
        277: {kind: crash_after, s: 0.5}
        313: {kind: crash_on_start}
        469: {kind: build_fails}
        541: {kind: crash_after, s: 0.5}
        616: {kind: crash_on_start}
        730: {kind: build_fails}
        824: {kind: crash_after, s: 0.5}
        957: {kind: crash_on_start}
        1070: {kind: build_fails}
        1141: {kind: crash_after, s: 0.5}
        1258: {kind: crash_on_start}
        1379: {kind: build_fails}
        1423: {kind: crash_after, s: 0.5}
        1541: {kind: crash_on_start}
        1611: {kind: build_fails}
        1737: {kind: crash_after, s: 0.5}
        1862: {kind: crash_on_start}
        1945: {kind: build_fails}
        2033: {kind: crash_after, s: 0.5}
        2159: {kind: crash_on_start}
        2230: {kind: build_fails}
        2319: {kind: crash_after, s: 0.5}
        2427: {kind: crash_on_start}
        2566: {kind: build_fails}
        2626: {kind: crash_after, s: 0.5}
        2726: {kind: crash_on_start}
        2810: {kind: build_fails}
        2910: {kind: crash_after, s: 0.5}
        3036: {kind: crash_on_start}
        3137: {kind: build_fails}
        3231: {kind: crash_after, s: 0.5}
        3331: {kind: crash_on_start}
        3447: {kind: build_fails}
        3550: {kind: crash_after, s: 0.5}
        3635: {kind: crash_on_start}
        3779: {kind: build_fails}
        3836: {kind: crash_after, s: 0.5}
        3933: {kind: crash_on_start}
        4035: {kind: build_fails}
        4159: {kind: crash_after, s: 0.5}
        4248: {kind: crash_on_start}
        4312: {kind: build_fails}
        4456: {kind: crash_after, s: 0.5}
        4563: {kind: crash_on_start}
        4631: {kind: build_fails}
        4728: {kind: crash_after, s: 0.5}
        4843: {kind: crash_on_start}
        4918: {kind: build_fails}
