# A join on a calendar field gave every group all rows

**Found by.** The independent test of SQL.

**Symptom.** `JOIN shifts ON hour_of_day = extract(hour FROM event_time) GROUP BY shift` gave 500,000 with zero width in
each of three groups, on a table of 500,000 rows.

**Cause.** A condition on a calendar field becomes time ranges within the days that hold rows. Without those days,
`FilterCompiler` assumed that it only validated the query, and returned `ALL_ROWS`. `_split_by_labels` passed no days
and executed that placeholder.

**Fix.** Placeholders need `Prerequisites(is_validation=True)`. Otherwise a calendar condition without days is a row
expression. `_split_by_labels` asks the models for the occupied days, so each label becomes time ranges.

**Cost.** One more model aggregation, by day, for each such join key; not measured.

**Test.** `test_join_on_a_calendar_field_divides_the_rows` and
`test_calendar_condition_without_its_days_is_a_row_expression` in `tests/model/test_unknown_values.py`.
