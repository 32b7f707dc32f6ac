# Supported SQL failed with internal errors

**Found by.** The independent tests of answers, table changes, SQL and certain claims.

**Symptom.** `internal` for `COUNT(DISTINCT text)`, a sum of a joined column, a window function that reads a joined
column or a subquery, and a refused top-N by `CASE`.

**Cause.** There were three. A window's exact bins were read as numbers even for text. The executor resolved subqueries
in a stage but not in its window calls. The search for frequent values read the first key of a branch without keys.

**Fix.** `read_bins` decodes both sampled rows and exact bins. The executor resolves the window calls, and the search
requires a key.

**Cost.** None.

**Test.** `test_points_of_a_whole_text_column` and `test_refused_top_groups_of_a_case_need_a_scan` in
`tests/model/test_certain_claims.py`; `test_window_reads_joined_columns_and_subqueries` in
`tests/differential/test_joins_and_groups.py`.
