# The regression of the models' errors

**Problem.** At 4 billion rows on 500 hosts, 84.1% of the cells with 10,000+ rows were within 2%, where 85 is required.

**Decision.** Four changes to the point estimate, which gain 1.3 points there and 0.5 on one host. They change no interval, no byte and no
row read. Fitting sums over all cells at once pays for most of their CPU time. **The goal of 92 is out of reach with 3% of the rows.**

Figures are the percentage of the cells with 10,000+ rows that are within 2%, as a mean per ad hoc query on `freight`. *Large* is 4 billion rows on
500 hosts, seed 11, at the default budget. *Busy* is 400M rows on one host, seed 7, at a budget of 2M sampled rows. Both were used for tuning.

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

## Wrong guesses

- That the strata's means would be the largest gain. The cell's own mean, which is already there, has most of it.
- That more fitted cells would help. They did not while one spread served all cells: the lanes without bins then set that of the others.
- That scaling the prediction would gain several points. It makes `GROUP BY lane WHERE distance_km < 855` nearly exact, since most lanes match wholly and
  the small ones have no pilot. But few queries are like that, and it would double the sums of the sample scan.

Not built: sampling rates by stratum size. By a rough computation, the lanes and carriers that miss have 65% of the rows, so their rate could rise by only a quarter.
