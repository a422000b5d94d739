# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: an election pages nobody, and a lost quorum does
    interval: 15s
    input_series:
      - { series: 'keelway_replicas_leaderless{instance="electing"}', values: 0 0 0 3 0 0 }
      - { series: 'keelway_replicas_leaderless{instance="stalled"}', values: 0 2 2 2 2 2 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="KeelwayNoLeader", instance="stalled"}', value: 1 }]

  - name: a long catch-up is a problem only if it copies nothing
    interval: 1m
    input_series:
      - { series: 'keelway_replicas_catching_up{instance="copying"}', values: 1x30 }
      - { series: 'keelway_catch_up_bytes_total{instance="copying"}', values: 0+1000000x30 }
      - { series: 'keelway_replicas_catching_up{instance="stuck"}', values: 1x30 }
      - { series: 'keelway_catch_up_bytes_total{instance="stuck"}', values: 5x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: '{alertname="KeelwayCatchUpStalled", instance="stuck"}', value: 1 }]

  - name: a host that dies with its scraper pages
    interval: 1m
    input_series:
      - { series: 'up{job="keelway", instance="alive"}', values: 1x30 }
      - { series: 'up{job="keelway", instance="dead"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="KeelwayHostGone", instance="dead"}', value: 1 }]

  - name: an expired certificate pages
    interval: 1m
    input_series:
      - { series: 'keelway_certificate_expiry_timestamp_seconds{instance="fresh"}', values: 7776000x10 }
      - { series: 'keelway_certificate_expiry_timestamp_seconds{instance="expired"}', values: 60x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="KeelwayCertificateExpired", instance="expired"}', value: 1 }]

  - name: a crash loop pages, and a restart does not
    interval: 1m
    input_series:
      - { series: 'up{job="keelway", instance="looping"}', values: 1 0 1 0 1 0 1 0 1 }
      - { series: 'keelway_start_timestamp_seconds{instance="looping"}', values: 0 stale 110 stale 230 stale 350 stale 470 }
      - { series: 'up{job="keelway", instance="upgraded"}', values: 1 1 1 0 1 1 1 1 1 }
      - { series: 'keelway_start_timestamp_seconds{instance="upgraded"}', values: 0 0 0 stale 230 230 230 230 230 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 7m30s
        exp_samples: [{ labels: '{alertname="KeelwayRestarting", instance="looping"}', value: 1 }]
