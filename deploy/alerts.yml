# Suggested Prometheus rules for nodes that are scraped as the job `keelway`. The limits are starting points.
groups:
  - name: keelway
    rules:
      - alert: KeelwayNodeDown
        expr: up{job="keelway"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: The node does not answer"
          action: "Read its log and run `keelway node doctor`. Its seats go to other nodes after repair.dead_after."

      # Each start ends the waits of the other rules, so they may never fire for such a node.
      - alert: KeelwayRestarting
        expr: changes(keelway_start_timestamp_seconds[30m]) >= 3
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: It has restarted {{ $value }} times in half an hour"
          action: "Read the lines before each start in its log, and look for the kernel's out-of-memory killer."

      # A scraper on the node's own host dies with it, and then `up` is missing, and not 0.
      - alert: KeelwayHostGone
        expr: last_over_time(up{job="keelway"}[1d]) unless up{job="keelway"}
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Nothing reports on the node any more"
          action: "Check its host and its scraper. If it was removed on purpose, silence this for a day."

      - alert: KeelwayNoLeader
        expr: keelway_replicas_leaderless > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: {{ $value }} of its committees have no leader"
          action: "`keelway status` says whom they wait for. If it finds a quorum, this node is cut off."

      - alert: KeelwayGated
        expr: keelway_replicas_gated > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: {{ $value }} of its seats do not count after a reboot or a restore"
          action: "Start the members that `keelway status` names. Vouch only for a disk that was never restored."

      - alert: KeelwayFlushStuck
        expr: keelway_flush_age_seconds > 2
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: A journal flush has not returned"
          action: "Check the disk and the kernel log. Other members take over its leadership meanwhile."

      - alert: KeelwayDiskFull
        expr: keelway_disk_free_bytes < 2 * 2^30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: {{ $value | humanize1024 }}B of disk is left"
          action: "Add room or drain the node. A committee refuses data once most of its members have under 512 MiB."

      - alert: KeelwayBatchRejected
        expr: increase(keelway_batches_rejected_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: It rejected a leader's batch"
          action: "Its log says why. Check both clocks; any other cause is a faulty or dishonest leader."

      - alert: KeelwayCertificateExpired
        expr: keelway_certificate_expiry_timestamp_seconds - time() < 86400
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Its certificate has expired, or will within a day"
          action: "Renew the files in clients.tls. The node picks them up by itself."

      - alert: KeelwayCertificateExpiring
        expr: keelway_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: Its certificate expires in {{ $value | humanizeDuration }}"
          action: "Find out why the files in clients.tls have not been renewed."

      - alert: KeelwayClockWrong
        expr: keelway_clock_faults > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Its clock or a fellow member's is wrong"
          action: "`keelway status` names the clock and the cure."

      - alert: KeelwayDiskFilling
        expr: predict_linear(keelway_disk_free_bytes[6h], 2 * 86400) < 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: Its disk will be full within two days"
          action: "Add room or nodes, or ask the largest apps to set retention."

      - alert: KeelwaySlowFlushes
        expr: histogram_quantile(0.99, rate(keelway_flush_seconds_bucket[5m])) > 0.1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: Its flushes take {{ $value | humanizeDuration }} at p99"
          action: "Look for a failing disk, or another program on it."

      - alert: KeelwaySaturated
        expr: rate(keelway_turn_seconds_sum[5m]) > 0.8
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: Its state machine's one thread is nearly always in use"
          action: "Find the hot namespace in the console, and move it or its neighbours with `keelway ns move`."

      - alert: KeelwayTurningAway
        expr: rate(keelway_busy_answers_total[5m]) > 10
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: It tells {{ $value | humanize }} requests a second to come back later"
          action: "Find the hot namespace in the console, and see docs/limits.md. Clients retry by themselves."

      - alert: KeelwayConnectionsRefused
        expr: rate(keelway_refused_clients_total[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: Clients are over its limits on connections"
          action: "Raise clients.max_connections, or clients.max_connections_per_address behind a proxy."

      - alert: KeelwayElections
        expr: increase(keelway_terms_led_total[15m]) > 3 * (keelway_replicas + 1)
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: It keeps losing and winning leadership"
          action: "Look for packet loss, a starved CPU or stalls of the disk."

      - alert: KeelwayCatchUpStalled
        expr: keelway_replicas_catching_up > 0 and rate(keelway_catch_up_bytes_total[5m]) == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: It is behind and copies nothing"
          action: "Check that it reaches its peers with `keelway node doctor`."

      - alert: KeelwayNotListed
        expr: keelway_listed == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }}: It is not in the roster"
          action: "Run `keelway node add`, or stop it if it is retired."
