# Alert rules for Prometheus. Each `runbook` is a heading of docs/operate/runbooks.md.
groups:
  - name: chunkcast-cluster # from `chunkcast status --listen`
    rules:
      - alert: ChunkcastNoMajority
        expr: max(chunkcast_cluster_has_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No leader answers, so nothing can be written.
          runbook: The majority is lost
      - alert: ChunkcastWritesRefused
        expr: max by (state) (chunkcast_cluster_refusing) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The cluster refuses writes: {{ $labels.state }}. Run `chunkcast status`, and follow that state's runbook."
      - alert: ChunkcastChunksUnavailable
        expr: max(chunkcast_cluster_short_chunks{copies="0"}) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} chunks have no sound copy. Wipe nothing."
          runbook: A server is dead
      - alert: ChunkcastChunksOnLastCopy
        expr: max(chunkcast_cluster_short_chunks{copies="1"}) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} chunks have one copy left."
          runbook: A server is dead
      - alert: ChunkcastHealingStalled
        expr: >
          max(sum without (copies) (chunkcast_cluster_short_chunks)) > 0
          and max(increase(chunkcast_cluster_rebuilt_copies_total[10m])) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Chunks are short of copies, and none is being rebuilt.
          runbook: Disks are full
      - alert: ChunkcastServersDown
        expr: max(chunkcast_cluster_servers{state="down"}) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} servers are down, and will be fenced unless they return."
          runbook: A server is dead
      - alert: ChunkcastNetworkFault
        expr: max(chunkcast_cluster_network_faults) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Large packets or multicast do not reach some servers. `status` names them.
          runbook: Multicast is not arriving
      - alert: ChunkcastVotersAbsent
        expr: max(chunkcast_cluster_absent_voters) >= 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Two voters are absent. Restart no other.
          runbook: The majority is lost
      - alert: ChunkcastLeaderFlapping
        expr: max(increase(chunkcast_cluster_leaders_total[10m])) > 6
        labels: { severity: ticket }
        annotations:
          summary: The log keeps changing its leader.
          runbook: Acknowledgements are slow
      - alert: ChunkcastClusterFilling
        expr: >
          min(chunkcast_cluster_free_bytes / chunkcast_cluster_capacity_bytes) < 0.3
          and min(predict_linear(chunkcast_cluster_free_bytes[30m], 2 * 3600)) <= 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: At this rate the cluster is full within two hours.
          runbook: Disks are full
      - alert: ChunkcastUnwatched
        expr: absent(chunkcast_cluster_has_leader)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Start chunkcast-status. Without it, no alert about the whole cluster can fire.

  - name: chunkcast-servers # from each server's `metrics` address
    rules:
      - alert: ChunkcastServerNotReady
        expr: chunkcast_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} takes no writes. Its /ready says why."
          runbook: A server is dead
      - alert: ChunkcastDiskFailed
        expr: chunkcast_disks_working < chunkcast_disks_configured
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has lost a disk."
          runbook: A disk is dead
      - alert: ChunkcastDiskFilling
        expr: chunkcast_free_bytes / chunkcast_capacity_bytes < 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is over 90% full."
          runbook: Disks are full
      - alert: ChunkcastRot
        expr: increase(chunkcast_damaged_copies_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has found damaged copies."
          runbook: Copies have rotted
      - alert: ChunkcastSlowWrites
        expr: histogram_quantile(0.99, sum by (le) (rate(chunkcast_decided_seconds_bucket[2m]))) > 0.5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: One write in a hundred waits over half a second for its disk and the log.
          runbook: Acknowledgements are slow
      - alert: ChunkcastBusy
        expr: avg(avg_over_time(chunkcast_refusing{reason="busy"}[2m])) > 0.25
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The log cannot keep up, and servers are refusing writes.
          runbook: Acknowledgements are slow
      - alert: ChunkcastPacketLoss
        expr: rate(chunkcast_repairs_total[5m]) / rate(chunkcast_pieces_total[5m]) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Over a tenth of what {{ $labels.instance }} receives is repairs."
          runbook: Multicast is not arriving
      - alert: ChunkcastSocketOverflow
        expr: rate(chunkcast_socket_drops_total[5m]) > 10
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The kernel of {{ $labels.instance }} drops datagrams for want of buffer."
          runbook: Acknowledgements are slow

  - name: chunkcast-tier # from `chunkcast tier --metrics`
    rules:
      - alert: ChunkcastArchiveFailing
        expr: max(chunkcast_tier_failing_runs) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} runs cannot be archived or evicted, so their space is not freed."
          runbook: The archive is failing or behind
      - alert: ChunkcastArchiveDamaged
        expr: max(chunkcast_tier_damaged_archives) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} archives are missing or damaged, and `status` names them."
          runbook: The archive is failing or behind
      - alert: ChunkcastArchiveNotScrubbed
        expr: sum(increase(chunkcast_tier_scrub_failures_total[15m])) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: The scrub of an archive has stood still for an hour.
          runbook: The archive is failing or behind
      - alert: ChunkcastArchiveBehind
        expr: max(chunkcast_tier_overdue_seconds) > 3600
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: A run has waited over an hour to be archived or evicted.
          runbook: The archive is failing or behind
      - alert: ChunkcastTierStopped
        expr: >
          count(up{job="chunkcast-tier"})
          unless sum(increase(chunkcast_tier_surveys_total[15m])) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: No `tier` is at work, so the cluster will fill.
          runbook: The archive is failing or behind
