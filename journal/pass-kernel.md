# One kernel for a pass

**Problem.** In the one-host run, 45% of a gateway's loop was the interpreter, and 8% NumPy. The goal was to halve the CPU of estimation.

**Decision.** A pass is one kernel call, and its sources are rows of addresses that a second kernel compiles. **The goal is missed:** these
changes take about 0.88 of the time, as the product of their ratios, and 0.82 as measured together with [outlines](outlines.md).

## Method

`freight`, seed 11, has 400M streamed rows in 10 mapped runs, of which 3 are deltas. A pass reads 5.5 of them. A figure is the thread CPU time
of `estimate_groups` on 200 queries of the standard mix, at a budget of 2M. A pass over 6 MB precedes each query, and every 100th gets a new
view. The versions run in separate processes on one vCPU of a shared Intel host, and take turns at each query in alternating order. The same
code took 4.3 to 7.9 ms as the load changed, so only the ratios count. There is one for each of four repetitions. No cluster was measured.

## The roofline

Before, `perf` gave kernels 67% of the time, the interpreter 20%, NumPy 6% and libc 4%. So **on this host no change to the Python can gain more
than a third.** A query executed 15,500 bytecodes, at about 70 ns each with their calls into C, and made 36 kernel calls. It now executes 9,900,
and makes 16 calls.

The scan of residuals is the largest kernel, at 1.3 ms for 636,000 rows in 44,000 vectors. A regression gives 12 ns a vector, 5 more for each
filter, 60 more if its rows are gathered, and 60 ns a slice. It is near two limits at once. A vector has about 85 operations of 512 bits, which
take 15 ns on two ports, or 0.65 ms in all. Its 7.4 MB take 0.7 ms at this host's 10 GB/s. Later rounds supersede only 9% of the rows.

## Each change's gain

| Change | Queries | Ratios |
|---|---|---|
| `run_rounds` replaces about 13 kernel calls. `SourceList` replaces the Python objects of each source with templates that last as long as the view. | All | 0.930, 0.929, 0.931, 0.942 |
| | Totals; drill-downs; by hour; by lane | 0.78; 0.78; 0.90; 0.96 |
| Kernels number the pieces of an axis. Listed strata are selected in vectors. Counts are rounded in one loop. Planning has fewer comprehensions. | All | 0.956, 0.994, 0.982, 0.981 |
| The scan skips the sums of a value's indicator in a synopsis without its NULLs | By hour, carrier and category | 0.959, 0.954, 0.973, 0.951 |
| The steps of a filter skip uniform bins | All | Within the noise. That function's share of the profile fell from 0.9 to 0.4%. |
| `COUNT` of a column without NULLs counts rows, so it needs no pass of its own | Those with such a count | Not timed alone |

The changes within a row were not timed separately. Each but the last kept all 600 answers of both mixes to 7 digits. The last changed the
standard mix from 49.5 / 77.3 certified and 85.8 / 97.4 within 2% to 49.6 / 77.5 and 85.9 / 97.5, at the same coverage of 98.8 / 99.0.

With outlines, the mean went from 4.83 to 3.96 ms (0.822, 0.815, 0.815, 0.811), and the p99 from 18.6 to 14.4.

## The design

- **Compile time.** [The previous round](estimation-speed.md) rejected one kernel, since numba optimizes and emits every callee again. That
  costs 12 s of CPU, as long as only one function calls the large kernels. One cold start on four cores took 56 s and 189 s of CPU, against 58 and 177.
- **Calls back.** An expression or a remainder is computed in Python for the rows that a scan is about to read, and a long pass must notice a
  timeout. The kernel calls one closure for both, so all queries have one path. It checks the budget only before a scan of over 2^15 vectors.
- **Errors.** numba does not free a kernel's arrays when an exception passes through it. So the closure keeps the error, the kernel returns, and
  Python raises it. A `ctypes` callback was rejected, since its result is undefined if a signal raises an exception in it.
- **Warm-up.** A process that loads `run_rounds` from the cache does not load its callees. A callee that Python also calls, such as `add_cells`,
  needs a query in the warm-up that does so. `test_kernel_warmup.py` found that.
- **One signature.** Another argument type would now compile the whole pass during a request. The scan planner's budget was an int, so
  `ModelSet` converts each `Effort` to floats.

## What did not help

| Option | Result |
|---|---|
| Blocks of up to 16 vectors, one filter at a time, with a loop for each width | About a third fewer instructions, but the same vector operations. Its share of the profile did not change. By hour, carrier and category it took 0.92 to 1.04, and with the skipped indicator 0.96 to 0.99, which is no better than that alone. Removed. |
| Anonymous huge pages for the runs, against mappings with a quarter in huge pages | 0.95 to 0.985. Gateways already ask for huge pages. |
| Huge pages for the heap, with `PYTHONMALLOC=malloc` | 0.96 to 0.975. Not adopted, for [the earlier reason](gateway-serving-cost.md). |
| float32 in the scan | Not built. It would halve the operations but not the bytes, and needs a term for rounding in every interval. |
| One kernel for a whole query | Not built. What remains is spread over conditions, groups, measures and Arrow arrays, and no line of it has 2%. |

## What is left

The scan has 29% of the time, the grids 17%, planning reads 5%, and the interpreter 17%, of which a third of the bytecodes are for each run.
A further large gain needs fewer rows or fewer runs. A budget of 1M reads 38% fewer rows, and [met the required accuracy](estimation-speed.md).
