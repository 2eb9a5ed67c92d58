# Alert rules for beamlines, what slows them, their receivers and S3 gateways. Each `runbook` is a heading of
# docs/operate/runbooks.md.
groups:
  - name: chunkcast-beamlines # from `chunkcast status --listen` and the servers
    rules:
      - alert: ChunkcastQuotaNearlyFull
        expr: max by (prefix) (chunkcast_cluster_quota_used_bytes / (chunkcast_cluster_quota_bytes > 0)) >= 0.8
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.prefix }} has used {{ $value | humanizePercentage }} of its quota."
          runbook: A quota is nearly full
      - alert: ChunkcastBeamlineRefused
        expr: sum by (beamline) (rate(chunkcast_beamline_refused_total[2m])) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Writes of {{ $labels.beamline }} keep being refused, by a quota, a seal or their key."
          runbook: A quota is nearly full
      - alert: ChunkcastBeamlineSlow
        expr: histogram_quantile(0.99, sum by (beamline, le) (rate(chunkcast_beamline_decided_seconds_bucket[2m]))) > 0.5
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "One write in a hundred of {{ $labels.beamline }} waits over half a second."
          runbook: Acknowledgements are slow

  - name: chunkcast-pace # from `chunkcast status --listen`, which judges as `top` does
    rules:
      - alert: ChunkcastWriterBehind
        expr: max by (name) (chunkcast_cluster_writer_behind) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The writer {{ $labels.name }} may lose frames. `chunkcast top` says why."
          runbook: Acknowledgements are slow
      - alert: ChunkcastSlowServer
        expr: max by (name) (chunkcast_cluster_slow_server) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} runs late, does not answer, or is avoided by writers."
          runbook: Acknowledgements are slow
      - alert: ChunkcastSlowDisk
        expr: max by (name) (chunkcast_cluster_slow_disk) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} is far slower than the other disks."
          runbook: Acknowledgements are slow
      - alert: ChunkcastSlowPort
        expr: max by (name) (chunkcast_cluster_slow_port) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The port of {{ $labels.name }} is slow, or loses packets."
          runbook: Acknowledgements are slow
      - alert: ChunkcastGreedyReader
        expr: max by (name) (chunkcast_cluster_greedy_reader) == 1 and on () max(chunkcast_cluster_writer_behind) == 1
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "Reads with {{ $labels.name }} take much of the cluster, while a writer is behind."
          runbook: Acknowledgements are slow

  - name: chunkcast-receivers # from `chunkcast ingest --metrics`
    rules:
      - alert: ChunkcastReceiverDown
        expr: up{job="chunkcast-receivers"} == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The receiver at {{ $labels.instance }} does not answer."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverDisconnected
        expr: chunkcast_ingest_connected == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no connection to its detector."
      - alert: ChunkcastReceiverSpooling
        expr: increase(chunkcast_ingest_spooled_total[1m]) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The cluster does not take the frames of {{ $labels.instance }}, and its spool is filling."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverSpoolStuck
        expr: chunkcast_ingest_spool_messages > 0 and increase(chunkcast_ingest_acknowledged_total[1m]) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} frames are only in the spool of {{ $labels.instance }}, and none is leaving it."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverRefused
        expr: rate(chunkcast_ingest_over_quota_total[1m]) + rate(chunkcast_ingest_denied_total[1m]) > 0
        labels: { severity: page }
        annotations:
          summary: "A quota or its key keeps the frames of {{ $labels.instance }} in its spool."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverStalled
        expr: increase(chunkcast_ingest_stalls_total[10m]) > 0 or chunkcast_ingest_stalled == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has made its detector wait, which may drop frames."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverLagging
        expr: chunkcast_ingest_lag_milliseconds > 1000
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "A kill or a power cut of {{ $labels.instance }} would lose {{ $value }} ms of frames."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverLostFrames
        expr: increase(chunkcast_ingest_dropped_total[1h]) + increase(chunkcast_ingest_set_aside_total[1h]) + increase(chunkcast_ingest_incomplete_series_total[1h]) > 0 or chunkcast_ingest_lost_recently == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has an incomplete series, or frames that it cannot store. Its log says which."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverHoldsAnotherRun
        expr: chunkcast_ingest_foreign_total > 0
        labels: { severity: ticket }
        annotations:
          summary: "The spool of {{ $labels.instance }} has frames of another run that it cannot store."
          runbook: A receiver is spooling
      - alert: ChunkcastReceiverSpoolFailing
        expr: increase(chunkcast_ingest_spool_errors_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The spool's disk of {{ $labels.instance }} fails."
          runbook: A receiver is spooling

  - name: chunkcast-gateways # from `chunkcast s3 --metrics`
    rules:
      - alert: ChunkcastGatewayDown
        expr: up{job="chunkcast-gateways"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The S3 gateway at {{ $labels.instance }} does not answer."
      - alert: ChunkcastGatewayUnavailable
        expr: rate(chunkcast_s3_unavailable_total[5m]) / rate(chunkcast_s3_requests_total[5m]) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} answers over 5% of requests with 503."
          runbook: Acknowledgements are slow
      - alert: ChunkcastGatewayCrowded
        expr: rate(chunkcast_s3_evicted_total[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no room for more connections. Add a gateway."
