# Large values thinned the sample of all earlier rows, or filled it

**Found by** the independent test of growth.

**Symptoms.** One batch of 50,000 surcharges widened a count over 12M earlier rows from ±2% to ±18% or more. On 24 hosts, a lasting rise put every
new row into the files, five times their budget.

**Cause.** A row's inclusion probability is its size times the level's threshold, and sizes follow the pilot's means. A report with too large sizes raised its
level, and a sum has the highest level of its inputs. The guard allowed 8,192 more rows in each report, so on many hosts it never acted, and no sum had one.

**Fix** (`model/fitting/size_limits.py`). The level never rises. The sizes are divided by a power of two instead, down to below 2. Each sampled row stores its
size, and the summaries' limits follow the divided sizes, so probabilities stay known and the format is unchanged.

| Where | Bound |
|---|---|
| A report | 4 times the planned rows, or twice under a binding budget. The 8,192 further rows are shared: each of *n* hosts has 4/*n* of them, and at least 256. The divisor follows the expected count. |
| Every file that a merger builds | The same factor, plus 8,192. The divisor follows the drawn count, which is valid as in priority sampling. A row whose level is saturated draws the rest of its priority again. |
| A gateway's run | Its level rises at most two octaves more than proportional thinning needs. The rest comes from the sizes. |
| A plan | It budgets a mean size of at most 16. At a rate below their share, the sentinels of a pilot had taken the whole sample. |

That keeps counts and other columns. A sum of the risen column also depends on one limit for each synopsis, so the window must stay apart:
see [atypical windows](../atypical-windows.md), which also covers the plan's renewal and the files of 0.5.0.

**Rejected.** Lowering the level of the thinned input needs inverse sizes above 1, and restating the others at its level keeps their rows but gives all
of them its largest weight in the bound. Capping sizes destroys the weights of a heavy tail for a small excess, where a division only doubles the bound.
Refitting the factors of only the risen column would keep the other columns' weights in the new rows, but a merger has no rows to derive them from.

| Script | 0.5.0 | Now |
|---|---|---|
| Half-width over earlier rows, before and after the batch | 1.7%, 20.7% | 2.1%, 2.1% |
| Files after 2M risen rows on 24 hosts, with a share of 5 MB | 26.6 MB | 6.1 MB |

**Cost.** The drifted rows are sampled almost uniformly until the plan is renewed, so sums of their heavy-tailed columns are wider. On many hosts, a burst
on one of them is sampled whole only up to 256 rows beyond the factor. Without drift, the simulated stream of 8M `freight` rows gives the same bytes as 0.5.0 on
3 and on 100 hosts. Its CPU time was within the noise of a busy host: 22.2 to 24.1 s before and 20.6 to 21.8 s after on 3 hosts.

**Tests.** `tests/model/test_drifting_rows.py` and `tests/views/test_drifting_tables.py`.
