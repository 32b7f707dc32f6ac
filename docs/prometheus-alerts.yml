groups:
  - name: draftmark
    rules:
      - alert: DraftmarkGatewayDown
        expr: up{job="draftmark"} == 0
        for: 1m
        annotations: {summary: "Gateway {{ $labels.instance }} does not answer."}
      - alert: DraftmarkGatewayNotReady
        expr: draftmark_ready == 0
        for: 1m
        annotations: {summary: "Gateway {{ $labels.instance }} is not ready. GET /ready states the reason."}
      - alert: DraftmarkCoordinatorAlarm
        expr: max(draftmark_problem{kind="coordinator_alarm"})
        annotations: {summary: "etcd has raised an alarm, such as NOSPACE, and refuses writes."}
      - alert: DraftmarkNodeUnreachable
        expr: count by (node_id) (draftmark_node_state{state="unreachable"})
        for: 1m
        annotations: {summary: "{{ $labels.node_id }} does not answer {{ $value }} gateways."}
      - alert: DraftmarkCutLink
        expr: max by (kind, subject) (draftmark_problem{kind=~"cut_link|coordinator_link"})
        for: 1m
        annotations: {summary: "A link of {{ $labels.subject }} is cut. GET /v1/status names the other end."}
      - alert: DraftmarkSlowDisk
        expr: max by (subject) (draftmark_problem{kind="slow_disk"})
        for: 1m
        annotations: {summary: "The disk of {{ $labels.subject }} is slow."}
      - alert: DraftmarkSlowProcess
        expr: max by (subject) (draftmark_problem{kind="slow_process"})
        for: 1m
        annotations: {summary: "{{ $labels.subject }} gets too little CPU."}
      - alert: DraftmarkDiskAlmostFull
        expr: min by (node_id) (draftmark_node_disk_free_bytes / draftmark_node_disk_total_bytes) < 0.15
        for: 5m
        annotations: {summary: "The disk of {{ $labels.node_id }} is over 85% full."}
      - alert: DraftmarkOutOfDiskSpace
        expr: max by (kind, subject) (draftmark_problem{kind=~"disk_almost_full|disk_full|no_space_for_replicas"})
        for: 1m
        annotations: {summary: "{{ $labels.subject }} has the problem {{ $labels.kind }}; see docs/disk-space.md."}
      - alert: DraftmarkDiskFilling
        expr: min by (node_id) (predict_linear(draftmark_node_disk_free_bytes[6h], 2 * 86400)) < 0
        for: 1h
        annotations: {summary: "The disk of {{ $labels.node_id }} will be full within two days."}
      - alert: DraftmarkTrainingStuck
        expr: max by (subject) (draftmark_problem{kind=~"training_(stuck|behind|rebuilding)"})
        for: 5m
        annotations: {summary: "Table {{ $labels.subject }} waits for training. GET /v1/status states the reason."}
      - alert: DraftmarkTableCoarsened
        expr: max by (subject) (draftmark_problem{kind="training_coarsened"})
        annotations: {summary: "Table {{ $labels.subject }} has too many keys, so its models omit group columns."}
      - alert: DraftmarkAnswersIncomplete
        expr: max(draftmark_lagging_shard_count) > 0 or max(draftmark_watermark_lag_seconds) > 30
        for: 1m
        annotations: {summary: "Answers are partial or stale."}
      - alert: DraftmarkUnderReplicated
        expr: max(draftmark_under_replicated_shard_count) > 0
        for: 10m
        annotations: {summary: "{{ $value }} shards lack a replica. Do not stop another node."}
      - alert: DraftmarkModelsOverBudget
        expr: max(draftmark_model_bytes / draftmark_model_budget_bytes) > 1
        for: 30m
        annotations: {summary: "Training is behind, or the tables have too many keys for model_budget_bytes."}
      - alert: DraftmarkSlowQueries
        expr: histogram_quantile(0.99, sum by (le) (rate(draftmark_query_seconds_bucket{mode!="exact"}[5m]))) > 0.3
        for: 10m
        annotations: {summary: "The p99 of model queries is over 300 ms."}
      - alert: DraftmarkRefusingWork
        expr: sum by (code) (rate(draftmark_errors_total{code=~"overloaded|unavailable|internal"}[5m])) > 1
        for: 5m
        annotations: {summary: "Gateways refuse requests with {{ $labels.code }}."}
      - alert: DraftmarkStreamBehind
        expr: max by (table, topic) (draftmark_stream_lag_record_count > 60 * deriv(draftmark_stream_end_offset[5m]))
        for: 10m
        annotations: {summary: "Table {{ $labels.table }} is over a minute behind topic {{ $labels.topic }}."}
      - alert: DraftmarkDeadLetters
        expr: max by (table, topic) (delta(draftmark_stream_dead_letter_count[10m])) > 0
        annotations: {summary: "Topic {{ $labels.topic }} has records that table {{ $labels.table }} refuses."}
      - alert: DraftmarkClassWidened
        expr: max by (table, query_class) (draftmark_audit_widening) > 1
        annotations: {summary: "Intervals of {{ $labels.query_class }} on {{ $labels.table }} under-covered."}
