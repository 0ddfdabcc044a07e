# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a restart, a burst and one crash of an application wake nobody
    interval: 10s
    input_series:
      - { series: 'up{job="megablock"}', values: 1x20 0x2 1x40 }
      - { series: megablock_execute_height, values: 0+10x20 stale _x2 240+10x40 }
      - { series: megablock_api_ready, values: 1x20 stale _x2 0x5 1x34 }
      - { series: megablock_api_voting, values: 1x20 stale _x2 0x10 1x29 }
      - { series: megablock_api_stalled, values: 0x20 stale _x2 0x10 1x1 0x27 }
      - { series: megablock_execute_disputed, values: 0x64 }
      - { series: megablock_execute_dissenting, values: 0x64 }
      - { series: megablock_execute_split, values: 0x64 }
      - { series: megablock_execute_shortfall_ratio, values: 0x20 0.25x12 0x30 }
      - { series: megablock_execute_state_bytes, values: 5000+1x64 }
      - { series: megablock_execute_state_limit_bytes, values: 10000x64 }
      - { series: megablock_engine_equivocations_total, values: 0x64 }
      - { series: megablock_batchlog_damaged_total, values: 0x64 }
      - { series: megablock_execute_running, values: 1x40 0 1x22 }
      - { series: megablock_supervise_restarts_total, values: 0x40 1x23 }
      - { series: megablock_execute_backlog_segments, values: 1x40 30x4 1x18 }
      - { series: 'megablock_api_refusals_total{code="overloaded"}', values: 0x10 0+500x6 3000x46 }
      - { series: 'megablock_api_refusals_total{code="malformed"}', values: 0+100x64 }
      - { series: 'megablock_api_receipt_seconds_bucket{le="2"}', values: 0+995x64 }
      - { series: 'megablock_api_receipt_seconds_bucket{le="8"}', values: 0+1000x64 }
      - { series: 'megablock_api_receipt_seconds_bucket{le="+Inf"}', values: 0+1000x64 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 10m, exp_samples: [] }

  - name: each fault raises its alert, for its node alone
    interval: 10s
    input_series:
      - { series: 'megablock_execute_disputed{instance="a"}', values: 0x10 1x50 }
      - { series: 'megablock_execute_dissenting{instance="b"}', values: 0x10 1x50 }
      - { series: 'megablock_engine_equivocations_total{instance="c"}', values: 0x10 1x50 }
      - { series: 'up{job="megablock", instance="dead"}', values: 1x10 0x50 }
      - { series: 'up{job="megablock", instance="flapping"}', values: 1x47 0 0 1 0 0 1 0 0 1 0 0 0 1 }
      - { series: 'up{job="other"}', values: 0x60 }
      - { series: 'megablock_execute_height{instance="d"}', values: 0+10x10 100x50 }
      - { series: 'megablock_api_voting{instance="e"}', values: 1x10 0x50 }
      - { series: 'megablock_catchup_backfill_heights{instance="stuck"}', values: 0x10 900x50 }
      - { series: 'megablock_catchup_backfill_heights{instance="gaining"}', values: 0x10 900-5x50 }
      - { series: 'megablock_disks_low{instance="low"}', values: 0x10 1x50 }
      - { series: 'megablock_reload_failing{instance="stale"}', values: 0x10 1x50 }
      - { series: 'megablock_api_ready{instance="f"}', values: 1x10 0x50 }
      - { series: 'megablock_execute_running{instance="dead"}', values: 1x10 0x50 }
      - { series: 'megablock_supervise_restarts_total{instance="flapping"}', values: 0+1x60 }
      - { series: 'megablock_execute_backlog_segments{instance="everywhere"}', values: 0+5x60 }
      - { series: 'megablock_execute_lag_heights{instance="here"}', values: 0+5x60 }
      - { series: 'megablock_api_refusals_total{instance="g", code="backlog"}', values: 0+100x60 }
      - { series: 'megablock_api_receipt_seconds_bucket{instance="h", le="6"}', values: 0+950x60 }
      - { series: 'megablock_api_receipt_seconds_bucket{instance="h", le="+Inf"}', values: 0+1000x60 }
      - { series: 'megablock_engine_sign_seconds_bucket{instance="signer", le="0.128"}', values: 0+10x60 }
      - { series: 'megablock_engine_sign_seconds_bucket{instance="signer", le="+Inf"}', values: 0+20x60 }
      - { series: 'megablock_history_sync_seconds_bucket{instance="history", le="0.128"}', values: 0+10x60 }
      - { series: 'megablock_history_sync_seconds_bucket{instance="history", le="+Inf"}', values: 0+20x60 }
      - { series: 'megablock_batchlog_damaged_total{instance="i"}', values: 0x10 1x50 }
      - { series: 'megablock_history_overdue_heights{instance="j"}', values: 0x10 40+40x50 }
      - { series: 'megablock_history_claimed_heights{instance="claimed", archive="ab12"}', values: 0x10 40+40x50 }
      - { series: 'megablock_execute_split{instance="k"}', values: 0x10 1x50 }
      - { series: 'megablock_execute_state_bytes{instance="nearly"}', values: 9500x60 }
      - { series: 'megablock_execute_state_limit_bytes{instance="nearly"}', values: 10000x60 }
      - { series: 'megablock_execute_state_bytes{instance="soon"}', values: 0+50x60 }
      - { series: 'megablock_execute_state_limit_bytes{instance="soon"}', values: 10000x60 }
      - { series: 'megablock_execute_state_bytes{instance="large"}', values: 2450000000x60 }
      - { series: 'megablock_execute_state_limit_bytes{instance="large"}', values: 2694000000x60 }
      - { series: 'megablock_execute_state_bytes{instance="unlimited"}', values: 0+50x60 }
      - { series: 'megablock_execute_state_limit_bytes{instance="unlimited"}', values: 0x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="MegablockDispute", instance="a"}' }
          - { value: 1, labels: '{alertname="MegablockHistoryGrowing", instance="j"}' }
          - { value: 1, labels: '{alertname="MegablockHistoryGrowing", instance="claimed"}' }
          - { value: 1, labels: '{alertname="MegablockSplit", instance="k"}' }
          - { value: 1, labels: '{alertname="MegablockStateFilling", instance="nearly"}' }
          - { value: 1, labels: '{alertname="MegablockStateFilling", instance="soon"}' }
          - { value: 1, labels: '{alertname="MegablockBackfillStuck", instance="stuck"}' }
          - { value: 1, labels: '{alertname="MegablockDiskLow", instance="low"}' }
          - { value: 1, labels: '{alertname="MegablockReloadFailing", instance="stale"}' }
          - { value: 1, labels: '{alertname="MegablockDissent", instance="b"}' }
          - { value: 1, labels: '{alertname="MegablockEquivocation", instance="c"}' }
          - { value: 1, labels: '{alertname="MegablockDown", instance="dead"}' }
          - { value: 1, labels: '{alertname="MegablockDown", instance="flapping"}' }
          - { value: 1, labels: '{alertname="MegablockStalled", instance="d"}' }
          - { value: 1, labels: '{alertname="MegablockNotVoting", instance="e"}' }
          - { value: 1, labels: '{alertname="MegablockNotReady", instance="f"}' }
          - { value: 1, labels: '{alertname="MegablockApplicationDown", instance="dead"}' }
          - { value: 1, labels: '{alertname="MegablockApplicationDown", instance="flapping"}' }
          - { value: 1, labels: '{alertname="MegablockApplicationSlow", instance="everywhere"}' }
          - { value: 1, labels: '{alertname="MegablockApplicationSlow", instance="here"}' }
          - { value: 1, labels: '{alertname="MegablockOverloaded", instance="g"}' }
          - { value: 1, labels: '{alertname="MegablockSlowReceipts", instance="h"}' }
          - { value: 1, labels: '{alertname="MegablockSlowDisk", instance="signer"}' }
          - { value: 1, labels: '{alertname="MegablockSlowDisk", instance="history"}' }
          - { value: 1, labels: '{alertname="MegablockDamagedDisk", instance="i"}' }

  - name: a validator that keeps trailing is reported
    interval: 1m
    input_series:
      - { series: 'megablock_execute_shortfall_ratio{instance="a"}', values: 0.01x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{ value: 1, labels: '{alertname="MegablockNoSpareThird"}' }]

  - name: a stall is reported with its votes, though they change
    interval: 10s
    input_series:
      - { series: 'megablock_api_stalled{instance="a"}', values: 0x5 stale }
      - { series: 'megablock_api_stalled{instance="a", votes="north: no vote"}', values: _x6 1 1 stale }
      - { series: 'megablock_api_stalled{instance="a", votes="north: prevote nil"}', values: _x8 1x5 }
    alert_rule_test:
      - alertname: MegablockStalled
        eval_time: 90s
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations:
              summary: The node has seen nothing commit for over half a minute.
              votes: "north: prevote nil"
