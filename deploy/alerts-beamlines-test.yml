# promtool test rules deploy/alerts-beamlines-test.yml
rule_files: [alerts-beamlines.yml]
tests:
  - name: busy beamlines, one refused write and a restart raise nothing
    interval: 15s
    input_series:
      - { series: 'chunkcast_cluster_quota_used_bytes{prefix="mx/"}', values: 79x120 }
      - { series: 'chunkcast_cluster_quota_bytes{prefix="mx/"}', values: 100x120 }
      - { series: 'chunkcast_beamline_refused_total{beamline="mx"}', values: 0x60 3x59 }
      - { series: 'chunkcast_beamline_decided_seconds_bucket{beamline="mx",le="0.5"}', values: 0+100x120 }
      - { series: 'chunkcast_beamline_decided_seconds_bucket{beamline="mx",le="1.0"}', values: 0+100x120 }
      - { series: 'chunkcast_beamline_decided_seconds_bucket{beamline="mx",le="+Inf"}', values: 0+100x120 }
      - { series: 'up{job="chunkcast-receivers"}', values: 1x60 0 1x59 }
      - { series: 'up{job="chunkcast-gateways"}', values: 1x120 }
      - { series: 'chunkcast_ingest_connected', values: 1x120 }
      - { series: 'chunkcast_ingest_spooled_total', values: 0x120 }
      - { series: 'chunkcast_ingest_over_quota_total', values: 0x120 }
      - { series: 'chunkcast_ingest_denied_total', values: 0x120 }
      - { series: 'chunkcast_ingest_stalls_total', values: 0x120 }
      - { series: 'chunkcast_ingest_dropped_total', values: 0x120 }
      - { series: 'chunkcast_ingest_foreign_total', values: 0x120 }
      - { series: 'chunkcast_ingest_set_aside_total', values: 0x120 }
      - { series: 'chunkcast_ingest_incomplete_series_total', values: 0x120 }
      - { series: 'chunkcast_ingest_spool_errors_total', values: 0x120 }
      - { series: 'chunkcast_s3_requests_total', values: 0+100x120 }
      - { series: 'chunkcast_s3_unavailable_total', values: 0+1x120 }
      - { series: 'chunkcast_s3_evicted_total', values: 0x120 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []

  - name: when everything is wrong, every rule fires
    interval: 15s
    input_series:
      - { series: 'chunkcast_cluster_quota_used_bytes{prefix="mx/"}', values: 80x120 }
      - { series: 'chunkcast_cluster_quota_bytes{prefix="mx/"}', values: 100x120 }
      - { series: 'chunkcast_beamline_refused_total{beamline="mx"}', values: 0+1x120 }
      - { series: 'chunkcast_beamline_decided_seconds_bucket{beamline="mx",le="0.5"}', values: 0+90x120 }
      - { series: 'chunkcast_beamline_decided_seconds_bucket{beamline="mx",le="1.0"}', values: 0+100x120 }
      - { series: 'chunkcast_beamline_decided_seconds_bucket{beamline="mx",le="+Inf"}', values: 0+100x120 }
      - { series: 'up{job="chunkcast-receivers"}', values: 0x120 }
      - { series: 'up{job="chunkcast-gateways"}', values: 0x120 }
      - { series: 'chunkcast_ingest_connected', values: 0x120 }
      - { series: 'chunkcast_ingest_spooled_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_over_quota_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_denied_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_stalls_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_lag_milliseconds', values: 1500x120 }
      - { series: 'chunkcast_ingest_dropped_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_foreign_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_set_aside_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_incomplete_series_total', values: 0+1x120 }
      - { series: 'chunkcast_ingest_spool_errors_total', values: 0+1x120 }
      - { series: 'chunkcast_s3_requests_total', values: 0+100x120 }
      - { series: 'chunkcast_s3_unavailable_total', values: 0+10x120 }
      - { series: 'chunkcast_s3_evicted_total', values: 0+1x120 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: "{}", value: 15 }]

  - name: a loss or a stall from before the first scrape fires, although no counter rises
    interval: 15s
    input_series:
      - { series: 'chunkcast_ingest_incomplete_series_total', values: 1x120 }
      - { series: 'chunkcast_ingest_lost_recently', values: 1x120 }
      - { series: 'chunkcast_ingest_stalls_total', values: 1x120 }
      - { series: 'chunkcast_ingest_stalled', values: 1x120 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname=~"ChunkcastReceiver(LostFrames|Stalled)"})
        eval_time: 30m
        exp_samples: [{ labels: "{}", value: 2 }]

  - name: a short series that stays in the spool fires
    interval: 15s
    input_series:
      - { series: 'chunkcast_ingest_spooled_total', values: 0 20x119 }
      - { series: 'chunkcast_ingest_spool_messages', values: 0 20x119 }
      - { series: 'chunkcast_ingest_acknowledged_total', values: 500x120 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="ChunkcastReceiverSpoolStuck"}', value: 1 }]

  - name: what stays slow is named, and a moment's delay is not
    interval: 15s
    input_series:
      - { series: 'chunkcast_cluster_writer_behind{name=""}', values: 0x40 }
      - { series: 'chunkcast_cluster_writer_behind{name="eiger pid 7 of mx"}', values: _x20 1x20 }
      - { series: 'chunkcast_cluster_writer_behind{name="pilatus pid 9"}', values: _x39 1 }
      - { series: 'chunkcast_cluster_slow_server{name="server:1"}', values: _x20 1x20 }
      - { series: 'chunkcast_cluster_slow_disk{name="server:2 disk 3"}', values: _x20 1x20 }
      - { series: 'chunkcast_cluster_slow_port{name="server:4"}', values: _x20 1x20 }
      - { series: 'chunkcast_cluster_greedy_reader{name="key analysis"}', values: 1x40 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="ChunkcastWriterBehind",name="eiger pid 7 of mx"}', value: 1 }
          - { labels: '{alertname="ChunkcastSlowServer",name="server:1"}', value: 1 }
          - { labels: '{alertname="ChunkcastSlowDisk",name="server:2 disk 3"}', value: 1 }
          - { labels: '{alertname="ChunkcastSlowPort",name="server:4"}', value: 1 }
          - { labels: '{alertname="ChunkcastGreedyReader",name="key analysis"}', value: 1 }
