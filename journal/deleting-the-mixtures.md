# Deleting the mixtures

The mixtures of versions 0.2.0 to 0.4.0, with their training and their error model, are deleted: 23,000 lines. **Their last
commit is 95b39fa.** The last one whose servers, tests and benchmarks all use them is 1315b77.
[Synopses](design-based-intervals.md) replace them. [Their last figures](benchmarks-of-the-mixtures.md) are kept, and each
entry on their code is marked as replaced.

| Deleted with them | Replacement |
|---|---|
| The benchmarks `query_cpu`, `scale_steps` and `training_schedule` | `synopsis_scores` and `synopsis_builder` |
| The benchmarks `history` and `scaled_models`, which relabelled model files to stand for 60 TB | None. Nothing simulates that size now. |
| The offline state `scheduled` | `synopsis_builder streaming`, which follows the policy and counts the traffic |
| `bench suite --builder`, and offline placement | None is needed. Sums add exactly and rows are sampled independently, so placement has no effect. |

The scorer's "certified" now needs both bounds within 2% of the estimate. Before, a half-width of 2% sufficed, which flatters
an estimate that is not the middle of its interval.
