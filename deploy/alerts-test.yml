# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a busy, healthy cluster that is healing raises nothing
    interval: 15s
    input_series:
      - { series: chunkcast_cluster_has_leader, values: 1x120 }
      - { series: 'chunkcast_cluster_short_chunks{copies="0"}', values: 0x120 }
      - { series: 'chunkcast_cluster_short_chunks{copies="2"}', values: 9000-10x120 }
      - { series: chunkcast_cluster_rebuilt_copies_total, values: 0+10x120 }
      - { series: chunkcast_cluster_leaders_total, values: 3x120 }
      - { series: chunkcast_cluster_free_bytes, values: 900-1x120 }
      - { series: chunkcast_cluster_capacity_bytes, values: 1000x120 }
      - { series: chunkcast_ready, values: 1x60 0 1x59 }
      - { series: chunkcast_disks_working, values: 4x120 }
      - { series: chunkcast_disks_configured, values: 4x120 }
      - { series: chunkcast_free_bytes, values: 900-1x120 }
      - { series: chunkcast_capacity_bytes, values: 1000x120 }
      - { series: chunkcast_pieces_total, values: 0+1000x120 }
      - { series: chunkcast_repairs_total, values: 0+30x120 }
      - { series: 'chunkcast_decided_seconds_bucket{le="0.05"}', values: 0+100x120 }
      - { series: 'chunkcast_decided_seconds_bucket{le="+Inf"}', values: 0+100x120 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []

  - name: when everything is wrong, every rule about it fires
    interval: 15s
    input_series:
      - { series: chunkcast_cluster_has_leader, values: 0x120 }
      - { series: 'chunkcast_cluster_short_chunks{copies="0"}', values: 1x120 }
      - { series: 'chunkcast_cluster_short_chunks{copies="1"}', values: 5x120 }
      - { series: chunkcast_cluster_rebuilt_copies_total, values: 7x120 }
      - { series: 'chunkcast_cluster_servers{state="down"}', values: 2x120 }
      - { series: chunkcast_cluster_network_faults, values: 1x120 }
      - { series: chunkcast_cluster_absent_voters, values: 2x120 }
      - { series: chunkcast_cluster_leaders_total, values: 0+1x120 }
      - { series: chunkcast_cluster_free_bytes, values: 130-1x120 }
      - { series: chunkcast_cluster_capacity_bytes, values: 1000x120 }
      - { series: chunkcast_ready, values: 0x120 }
      - { series: chunkcast_disks_working, values: 3x120 }
      - { series: chunkcast_disks_configured, values: 4x120 }
      - { series: chunkcast_free_bytes, values: 130-1x120 }
      - { series: chunkcast_capacity_bytes, values: 1000x120 }
      - { series: chunkcast_damaged_copies_total, values: 0x60 1x59 }
      - { series: 'chunkcast_decided_seconds_bucket{le="0.5"}', values: 0+90x120 }
      - { series: 'chunkcast_decided_seconds_bucket{le="1.0"}', values: 0+100x120 }
      - { series: 'chunkcast_decided_seconds_bucket{le="+Inf"}', values: 0+100x120 }
      - { series: 'chunkcast_refusing{reason="busy"}', values: 1x120 }
      - { series: chunkcast_pieces_total, values: 0+1000x120 }
      - { series: chunkcast_repairs_total, values: 0+200x120 }
      - { series: chunkcast_socket_drops_total, values: 0+1000x120 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: "{}", value: 17 }]

  - name: silence is not health
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{ labels: '{alertname="ChunkcastUnwatched"}', value: 1 }]

  - name: an archive that fails and falls behind, and then a tier that stops
    interval: 1m
    input_series:
      - { series: 'up{job="chunkcast-tier"}', values: 1x120 }
      - { series: chunkcast_tier_surveys_total, values: 0+6x60 360x60 }
      - { series: chunkcast_tier_failing_runs, values: 0x30 2x90 }
      - { series: chunkcast_tier_overdue_seconds, values: 5x30 4000x90 }
    promql_expr_test:
      - expr: &tier count(ALERTS{alertstate="firing", alertname=~"Chunkcast(Archive|Tier).*"})
        eval_time: 29m
        exp_samples: []
      - { expr: *tier, eval_time: 55m, exp_samples: [{ labels: "{}", value: 2 }] }
      - { expr: *tier, eval_time: 100m, exp_samples: [{ labels: "{}", value: 3 }] }

  - name: a log that waits for an operator pages, although it has a leader
    interval: 15s
    input_series:
      - { series: chunkcast_cluster_has_leader, values: 1x20 }
      - { series: 'chunkcast_cluster_refusing{state="log-went-back"}', values: 1x20 }
      - { series: 'chunkcast_cluster_refusing{state="full"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (state) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 2m
        exp_samples: [{ labels: '{state="log-went-back"}', value: 1 }]
