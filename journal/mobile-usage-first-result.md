# The first result on `mobile_usage`

`mobile_usage` has the usage records of a mobile network: 22 columns, two group columns and 20 analyst statements. **Its author had read the
estimator**, so it is less independent than `cdn_requests`. It was modelled on the domain, committed before any score, and has not changed since (1c54cf77).
No setting was tuned on it.

**Coverage holds, and the ad hoc mix meets every figure that is required of the four tables.**

```sh
draftmark bench suite --table mobile_usage --wide-rows 2e7 --seed 8867 --mix ad_hoc --mix own --queries 300
```

This ran once, at 0b340f1b, on 32 simulated hosts. Pairs are the percentages of cells with 10,000+ / 100,000+ rows, as means per query.

| | Required, settled; streaming | Settled | Streaming |
|---|---|---|---|
| Certified, ad hoc | 67 / 95; 60 / 90 | 69.6 / 99.1 | 65.5 / 98.3 |
| Within 2%, ad hoc | 91 / 99 | 96.0 / 99.5 | 94.7 / 99.6 |
| Certified, ad hoc under two filters | | 53.3 / 96.5 | 47.8 / 96.1 |
| Certified, the statements | | 74.3 / 90.9 | 73.4 / 90.2 |
| Within 2%, the statements | | 94.9 / 95.3 | 92.8 / 94.5 |
| Coverage per query at 0.95; 0.99 | 95; 99 | 99.3; 99.9 | 99.5; 100.0 |
| Model bytes, % of raw | 4 | 2.3 | 2.2 |

No query was refused, no group was missing or empty without a mark, and no zero-width interval missed. Two streaming cells, of 21 and 36 rows, were gross misses.

The weakest statement is `dropped_call_rate_by_region`, a small rate under a filter. While streaming, none of its 12 cells was certified, and 4 were within 2%.
