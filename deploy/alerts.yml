# Prometheus rules for one fleet. Scrape each node's --metrics-listen in a job called fleetwave; agents are optional,
# because the leader counts the hosts. docs/RUNBOOK.md has a section for each alert.
groups:
  - name: fleetwave
    rules:
      - alert: FleetwaveNoLeader
        expr: absent(fleetwave_controller_leading == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No controller leads. Hosts keep serving, but nothing can be shipped or rolled back.
          runbook: docs/RUNBOOK.md#there-is-no-majority

      - alert: FleetwaveControllerWaiting
        expr: fleetwave_controller_waiting == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is waiting to be vouched for, or cannot make its decisions durable."
          runbook: docs/RUNBOOK.md#a-controller-waits

      - alert: FleetwaveTooFewStores
        expr: fleetwave_store_regions < 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Stores work in fewer than two regions, so no new build can become ready.
          runbook: docs/RUNBOOK.md#a-build-does-not-become-ready

      - alert: FleetwaveHostsAbsent
        expr: fleetwave_service_absent_hosts > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No rollout of {{ $labels.service }} can succeed while {{ $value }} of its hosts are silent. To go on without them, run: {{ $labels.command }}"
          runbook: docs/RUNBOOK.md#ship-while-a-rack-or-a-region-is-down

      - alert: FleetwaveHostsTroubled
        expr: >
          fleetwave_service_hosts{state="troubled"}
          / ignoring (state) fleetwave_service_hosts{state="all"} > 0.005
          and on (service) fleetwave_rollout_age_seconds == 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the hosts of {{ $labels.service }} are silent or unhealthy."
          runbook: docs/RUNBOOK.md#hosts-are-silent-or-unhealthy

      - alert: FleetwaveIncident
        expr: fleetwave_service_incident == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.kind }} of {{ $labels.service }} fail although they had passed. Something that they need is probably down."
          runbook: docs/RUNBOOK.md#there-is-an-incident

      - alert: FleetwaveRollbackOverdue
        expr: fleetwave_rollback_overdue_hosts{state="present"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} hosts of {{ $labels.service }} missed the rollback deadline. `fleetwave status` names them."
          runbook: docs/RUNBOOK.md#hosts-missed-a-rollback

      - alert: FleetwaveRollbackBlocked
        expr: fleetwave_rollback_kept_hosts > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} hosts of {{ $labels.service }} still serve a build that was rolled back, since the previous one does not start."
          runbook: docs/RUNBOOK.md#the-previous-build-does-not-start

      - alert: FleetwaveRollbackUnconfirmed
        expr: fleetwave_rollback_overdue_hosts{state="silent"} > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} silent hosts of {{ $labels.service }} may still serve a build that was rolled back."
          runbook: docs/RUNBOOK.md#hosts-missed-a-rollback

      - alert: FleetwaveCommitsLate
        expr: fleetwave_queue_age_seconds > 1800 and on (service) fleetwave_service_frozen == 0
        labels: {severity: ticket}
        annotations:
          summary: "A commit to {{ $labels.service }} has waited {{ $value | humanizeDuration }}."
          runbook: docs/RUNBOOK.md#a-commit-is-not-live

      - alert: FleetwaveRolloutSlow
        expr: fleetwave_rollout_age_seconds > 1500
        labels: {severity: ticket}
        annotations:
          summary: "A rollout of {{ $labels.service }} has run for {{ $value | humanizeDuration }}."
          runbook: docs/RUNBOOK.md#a-rollout-waits

      - alert: FleetwaveRolledBack
        # The counter misses a rollback around an election. The gauge misses one that a very busy service no longer keeps.
        expr: >
          max by (service, ending) (fleetwave_recent_rollouts{ending=~"verdict|deadline|stalled|unconfirmed"}) > 0
          or sum by (service, ending) (increase(fleetwave_rollouts_total{ending=~"verdict|deadline|stalled|unconfirmed"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A rollout of {{ $labels.service }} was rolled back ({{ $labels.ending }})."
          runbook: docs/RUNBOOK.md#a-rollout-was-rolled-back

      - alert: FleetwaveNodeDown
        expr: up{job="fleetwave"} == 0 or fleetwave_healthy == 0 or fleetwave_server_linked == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} is down, or cannot do its job."
          runbook: docs/RUNBOOK.md#a-node-does-not-start-or-join

      - alert: FleetwaveStoreDamage
        expr: increase(fleetwave_store_damaged_total[1h]) > 0 or increase(fleetwave_store_failures_total[10m]) > 10
        labels: {severity: ticket}
        annotations:
          summary: "The disk or bucket of {{ $labels.instance }} damages builds, or fails."
          runbook: docs/RUNBOOK.md#a-store-finds-damage

      - alert: FleetwaveBuilderFailing
        expr: increase(fleetwave_builder_builds_total{result="abandoned"}[15m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps abandoning builds because of faults of its own."
          runbook: docs/RUNBOOK.md#a-commit-is-not-live

      - alert: FleetwaveCertificateNotRenewed
        expr: fleetwave_certificate_expiry_timestamp_seconds - time() < 240 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} was due for renewal a month ago."
          runbook: docs/RUNBOOK.md#a-certificate-is-refused
