# The regression of the models' errors

**Problem.** At 4 billion rows on 500 hosts, 84.1% of the cells with 10,000+ rows were within 2%, where 85 is required.

**Decision.** Four changes to the point estimate, which gain 1.3 points there and 0.5 on one host. They change no interval, no byte and no
row read. Fitting sums over all cells at once pays for most of their CPU time. **The goal of 92 is out of reach with 3% of the rows.**

Figures are the percentage of the cells with 10,000+ rows that are within 2%, as a mean per ad hoc query on `freight`. *Large* is 4 billion rows on
500 hosts, seed 11, at the default budget. *Busy* is 400M rows on one host, seed 7, at a budget of 2M sampled rows. Both were used for tuning.

## Results

Seed 8867, which no tuning used, at 0b340f1b; 400 queries, or 300 at 4 billion rows. A figure is "certified; within 2%", and a pair is for 10,000+ / 100,000+ rows.
*Before* is the earlier estimator on the same files. It certifies the same shares within 0.2 points.

| | Now | Within 2% before | Sample alone |
|---|---|---|---|
| `freight`, 4 billion rows on 500 hosts | 61.0 / 82.2; **86.4** / 97.6 | 85.5 / 97.1 | 54.4 / 65.3; 77.7 / 92.0 |
| 400M rows on 500 hosts | 50.9 / 79.7; 84.5 / 97.4 | | 42.6 / 58.1; 74.4 / 92.2 |
| 400M rows on one host | 54.5 / 83.0; 88.7 / 98.4 | 88.0 / 98.0 | 42.9 / 58.4; 74.7 / 92.7 |
| ... at a budget of 2M | 53.1 / 79.0; 87.2 / 97.1 | 86.6 / 96.7 | 40.9 / 53.3; 71.7 / 88.8 |
| `freight`, 20M rows, settled | 77.0 / 99.5; 97.1 / 100 | 96.8 / 100 | 44.5 / 94.8; 87.6 / 99.8 |
| ... streaming on 32 hosts | 63.9 / 98.0; 94.5 / 100 | 94.2 / 100 | 35.7 / 76.3; 83.0 / 98.5 |
| `shipments_2`, settled | 72.3 / 96.4; 93.8 / 99.3 | 93.4 / 98.9 | 38.4 / 83.8; 84.2 / 99.0 |
| ... streaming | 66.6 / 95.8; 93.8 / 98.9 | 93.6 / 98.9 | 40.6 / 87.5; 86.2 / 99.5 |
| `cdn_requests`, settled | 63.1 / 96.3; 94.9 / 99.5 | 94.7 / 99.5 | 32.8 / 81.5; 79.8 / 97.4 |
| ... streaming | 57.4 / 95.3; 93.3 / 99.6 | 93.2 / 99.7 | 32.4 / 82.1; 80.6 / 98.0 |
| `ad_bids`, settled | 77.1 / 99.9; 96.1 / 100 | 96.0 / 100 | 41.9 / 94.0; 85.7 / 99.3 |
| ... streaming | 68.5 / 99.3; 94.2 / 100 | 94.2 / 100 | 41.5 / 93.1; 86.6 / 99.8 |

- **This seed is easier than seed 11**: the earlier estimator also meets 85 on it. The gain there is 0.8 points, against 1.3 where it was tuned.
- Coverage is 98.5 or more. `benchmarks.planted_tables 8000 8016 --queries 200` had 0.0034% gross misses per query, and no systematic miss.
- At 4 billion rows, a query took 28.0, 22.8, 22.4 and 24.3 ms of CPU, against 22.6, 28.6, 24.5 and 21.9 before, alternately on a loaded host. Other changes
  to the estimator's speed lie between the two.
- That stream ran with `--one-reporter`. One window of each plan with all 167 reporters, weighted by the plans' rows, gives 5.6% traffic.
- The sample's rate is now planned at 2.9%. At 3%, rows that outgrew their pilot sample raised it to between 3.02 and 3.08%; now it is 2.91 to 2.99%.

## Where the misses were

Of the 15.9 points that *large* lost:

| Divided by | Points lost |
|---|---|
| Rows of the cell | 8.3 under 20,000; 5.4 under 50,000; 1.5 under 100,000; 0.8 above |
| Class | 8.1 by lane; 5.5 by carrier; 1.0 in drill-downs; 1.3 by category or time |
| Filters | 0.1 without; 4.4 under one; 4.4 under two; 7.0 under three or four |
| Bins, by lane | 4.7 without any; 1.3 in only some slices; 1.7 in all; 0.4 in unread cells |

**The limit.** A cell of 15,000 rows has 450 sampled rows, and the losing queries' median standard error is 2 to 5% even when they read all of
them. The unbiased total alone gives 80.7, and the models' integral alone 70.1. A regression on the strata's exact means and their products, fitted to the *true* errors,
gives 86.4. So further points need more bytes, and not a better use of these.

## The changes

These are replays of the recorded cells in NumPy. Each row includes the bold rows above it, and the others were dropped.

| Variant | Large | Busy |
|---|---|---|
| Before | 84.0 | 86.7 |
| All precise cells are fitted, instead of 200 | +0.0 | +0.0 |
| **The log of the spread is regressed on the shares of rows without bins and in cut bins** | 84.5 | 86.8 |
| **The cell's mean is a regressor** | 85.0 | 86.7 |
| **Slices without bins get the pass rates and mean shifts of their cell's other slices** | 85.3 | 87.0 |
| **The error is a log, and the mean's regressor is not standardized** | 85.5 | 87.2 |
| The exact means of all measures in the stratum, which a query would have to read | +0.3 | +0.0 |
| Each cell's prediction is scaled by a regression on all its sampled rows | +0.5 | +0.4 |
| A second pilot from the first round's rows (end to end, on the old estimate) | +0.2 | +0.2 |
| Further regressors: squares, stratum sizes, means in cut bins, random Fourier features | Each within 0.1 | Within 0.2 |
| Further features of the spread: the cell's size, its variance for each sampled row, a Poisson term | Each within 0.1 | Within 0.1 |
| Cells with a standard error of up to 20% are fitted, also with a variance at the prediction | −0.3 | −0.1 |
| SUM is averaged with the product of COUNT and AVG | −0.3 | +0.0 |

The kernel, with 320 fitted cells, went from 84.05 to 85.31 and from 86.55 to 87.05. On the recorded cells it took 1.4 to 1.6 ms a query instead of 1.3,
of about 30, and 0.36 to 0.39 ms instead of 0.35 to 0.36, in two alternating runs on a loaded host.

End to end, *busy* first gained only 0.2. The guess of the magnitude of `cost_usd` took the middle of its tail's bin, and so was 18% above its mean. That made
the column look like one of both signs, whose shifts add instead of multiplying. Only the rarer sign now uses the bins' middles.

## Wrong guesses

- That the strata's means would be the largest gain. The cell's own mean, which is already there, has most of it.
- That more fitted cells would help. They did not while one spread served all cells: the lanes without bins then set that of the others.
- That scaling the prediction would gain several points. It makes `GROUP BY lane WHERE distance_km < 855` nearly exact, since most lanes match wholly and
  the small ones have no pilot. But few queries are like that, and it would double the sums of the sample scan.

Not built: sampling rates by stratum size. By a rough computation, the lanes and carriers that miss have 65% of the rows, so their rate could rise by only a quarter.
