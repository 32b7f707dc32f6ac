# The first result on `cdn_requests`

The models had been tuned on the suite's tables, so its figures did not predict those of a new table. `cdn_requests` is the
access log of a content delivery network: 32 columns, three group columns and 28 analyst statements. It was written without
reading the models' code or design documents, and was committed before its first run. It has not changed since.

**Coverage holds, but every target for certified cells is missed.**

## Run

Commit 85c3a22, seed 81, 20M rows that stream through the model code on 32 simulated hosts. Each state ran once:

```sh
draftmark bench suite --table cdn_requests --wide-rows 2e7 --hosts 32 --seed 81 --state STATE --queries 600 \
    --mix ad_hoc --mix standard --mix own
```

This is less than the method's three seeds and 500 queries a class: each state has only six coverage tests, and the ad hoc
figures under two filters come from 105 / 51 queries. `throughput` is the simulated state, not the one-host run.

## Against the targets

Pairs are percentages of cells with 10,000+ / 100,000+ rows, except for coverage. Bold figures miss their target.

| Measure | Required | Settled | Streaming | `throughput` |
|---|---|---|---|---|
| Coverage at 0.95 / 0.99, per cell | 95 / 99 | 99.90 / 99.97 | 99.92 / 99.97 | 99.91 / 99.97 |
| ... per query | 95 / 99 | 99.2 / 99.9 | 99.5 / 99.9 | 99.4 / 99.9 |
| Classes significantly below the rate | 0 | 0 | 0 | 0 |
| Gross misses: per cell; per query | 0.1 | 0.006; 0.005 | 0.006; 0.004 | 0.016; 0.021 |
| Within 2%, standard mix | 90 / 95 settled, 85 / 95 `throughput` | 90.9 / 98.1 | 83.7 / 96.3 | **82.7** / 96.1 |
| ... per query | The same | **85.1** / 95.2 | 76.2 / 92.9 | **75.7 / 92.5** |
| Within 2%, own statements | The same | **64.8 / 82.1** | 59.9 / 73.8 | **59.1 / 75.6** |
| Certified per query, ad hoc mix | 75 / 92 settled, 55 / 75 `throughput` | **64.4 / 83.4** | 52.7 / 72.8 | **48.9 / 71.5** |
| ... under two filters | 60 / 82 settled | **47.5 / 70.5** | 30.7 / 49.8 | 27.0 / 48.4 |
| Model bytes of raw | 4 settled | 3.88 | 3.12 | 4.05 |
| Certified per query, 100,000+ rows, own statements | 90 settled | **73.1** | 60.8 | 59.7 |
| Median half-width over median error, two filters, worst mix | 10 | 8.2 | 8.3 | 8.8 |
| Unmarked empty groups; wrongly marked groups | 0; under 1% | 0; 0 | 0; 0 | 0; 0 |
| Empty groups of those listed | Goal: 5 | 27 | 30 | 31 |
| Missing groups; zero-width misses | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

The three targets for `freight` do not apply.

## Weak cases

- **Refusals.** Invoices by `account_id` (1,500 values) need `exact` in every state, and the top networks by `client_asn` need
  it unless the table is settled. Without the refused statement, settled own cells are 87.0 / 90.5% within 2%: still a miss.
- **Heavy tails.** Of the settled standard cells with 10,000+ rows, 94% of `COUNT(*)` are certified, but only 23% of
  `charge_usd`, 26% of `retransmit_count`, 35% of `response_bytes` and 40% of `request_bytes`.
- **Settled own statements cover 93.3 / 92.2% per query** at 0.95, and about 98% in the other states. The 26 statements are too
  few for the coverage test, but two have systematic errors:
  - `daily_availability`, the share of `status_code < 500` under `plan = 'enterprise'`, misses on all 14 days. A typical
    day shows 99.84 [99.69, 99.98] for a truth of 99.65, which halves the error rate.
  - `ipv6_by_country` covers 44 of 60 cells. One is a gross miss: 32.9 [31.6, 34.2] for 37.5.
- **Gross misses.** The other two settled ones group by `edge_site` and filter on `plan`, which is a function of `hostname`:
  `SUM(function_cpu_ms)` is 282 [0, 1,567] for 4,000, and `SUM(response_bytes)` is 11.4 [10.0, 13.0] GB for 6.0 GB. In the
  other states, some are in the cache purge and on the day of the game release.

The causes were not investigated, and none of these is fixed.

## Estimation CPU

`benchmarks.query_cpu` (then `experiments.query_cpu`), models of seed 81, 500 queries of seed 82 per mix, on a shared host.
Mean / p99 in ms of each of three runs; the target is 4 / 25.

| State | Standard | Ad hoc |
|---|---|---|
| Settled | 2.5 / 9.9; 2.1 / 6.9; 2.4 / 7.7 | 2.9 / 12.1; 1.7 / 6.6; 1.8 / 7.5 |
| `throughput` | **4.2** / 17.5; 2.6 / 11.0; 3.5 / 13.8 | 2.7 / 8.2; 2.1 / 7.0; 3.3 / 10.3 |
