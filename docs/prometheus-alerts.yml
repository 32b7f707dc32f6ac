groups:
  - name: draftmark
    rules:
      - alert: DraftmarkGatewayDown
        expr: up{job="draftmark"} == 0
        for: 1m
        annotations: {summary: "Gateway {{ $labels.instance }} does not answer."}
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
      - alert: DraftmarkClassWidened
        expr: max by (table, query_class) (draftmark_audit_widening) > 1
        annotations: {summary: "Intervals of {{ $labels.query_class }} on {{ $labels.table }} under-covered."}
