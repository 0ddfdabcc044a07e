# docs/run/operations.md says what to do about each alert. The thresholds suit a
# block interval of up to a second.
groups:
  - name: megablock
    rules:
      - alert: MegablockDispute
        expr: megablock_execute_disputed == 1
        labels: { severity: critical }
        annotations:
          summary: "No result of {{ $labels.application }} can reach two thirds of the power."

      - alert: MegablockDissent
        expr: megablock_execute_dissenting == 1
        labels: { severity: critical }
        annotations:
          summary: "This node's result for {{ $labels.application }} differs from the committed one."

      - alert: MegablockSplit
        expr: megablock_execute_split == 1
        labels: { severity: critical }
        annotations:
          summary: "Validators report different results for {{ $labels.application }}, and none has two thirds of the power."

      - alert: MegablockEquivocation
        expr: increase(megablock_engine_equivocations_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: A validator signed two conflicting statements.

      - alert: MegablockDown
        # A node that starts and fails again between scrapes would reset a plain "for".
        expr: avg_over_time(up{job="megablock"}[2m]) < 0.5
        labels: { severity: critical }
        annotations:
          summary: The node is not running, or keeps exiting.

      - alert: MegablockStalled
        expr: max without (votes) (megablock_api_stalled) == 1 or changes(megablock_execute_height[1m]) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The node has seen nothing commit for over half a minute.
          votes: '{{ range printf "megablock_api_stalled{instance=%q}" $labels.instance | query }}{{ .Labels.votes }}{{ end }}'

      - alert: MegablockNotVoting
        expr: megablock_api_voting == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The validator does not vote.

      - alert: MegablockNotReady
        expr: megablock_api_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node is not current, sees nothing commit, or lacks an application.

      - alert: MegablockApplicationDown
        expr: megablock_execute_running == 0 or increase(megablock_supervise_restarts_total[10m]) > 3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.application }} is not running, or keeps dying."

      - alert: MegablockApplicationSlow
        expr: megablock_execute_backlog_segments > 10 or megablock_execute_lag_heights > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.application }} does not keep up."

      - alert: MegablockNoSpareThird
        expr: megablock_execute_shortfall_ratio > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Some validators trail or are away, so the chain would wait for them if a third failed.

      - alert: MegablockHistoryGrowing
        expr: megablock_history_overdue_heights > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: An application is so far behind that history cannot be pruned, and the disk is filling.

      - alert: MegablockHistoryGrowing
        expr: megablock_history_claimed_heights > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: 'History cannot be pruned until an archive has it, and the disk is filling. The archive: {{ $labels.archive }}.'

      - alert: MegablockBackfillStuck
        expr: megablock_catchup_backfill_heights > 0 and delta(megablock_catchup_backfill_heights[2m]) >= 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Older history is missing and does not arrive. Empty no other disk, and see 'megablock status'.

      - alert: MegablockDiskLow
        expr: megablock_disks_low > 0
        labels: { severity: critical }
        annotations:
          summary: A disk is nearly full. A validator admits nothing, and any node will stop.

      - alert: MegablockReloadFailing
        expr: megablock_reload_failing == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A change of the followers, the members or the certificate has not taken effect.

      - alert: MegablockStateFilling
        # With many accounts the first state is most of the limit, so a tenth may be all the room that there ever was.
        expr: >
          megablock_execute_state_limit_bytes > 0 and (
            megablock_execute_state_limit_bytes - megablock_execute_state_bytes < clamp_max(megablock_execute_state_limit_bytes / 10, 64 * 2^20)
            or predict_linear(megablock_execute_state_bytes[10m], 3600) > megablock_execute_state_limit_bytes)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The state of {{ $labels.application }} is near its limit, or will reach it within an hour."

      - alert: MegablockOverloaded
        expr: sum without (code) (rate(megablock_api_refusals_total{code=~"overloaded|backlog"}[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node turns work away.

      - alert: MegablockSlowReceipts
        expr: histogram_quantile(0.99, rate(megablock_api_receipt_seconds_bucket[2m])) > 5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of receipts take over 5 seconds.

      - alert: MegablockSlowDisk
        expr: histogram_quantile(0.9, rate(megablock_engine_sign_seconds_bucket[2m])) > 0.1 or histogram_quantile(0.9, rate(megablock_history_sync_seconds_bucket[2m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 10% of syncs take over 100 ms.

      - alert: MegablockDamagedDisk
        expr: increase(megablock_batchlog_damaged_total[1h]) > 0 or megablock_links_damaged > 0
        labels: { severity: warning }
        annotations:
          summary: The node read back something other than it wrote.
