# Rows above a wider header were skipped as a title

**Found by.** The independent test of clients.

**Symptom.** `cat old.csv new.csv`, with one more column in the second file, lost 40 rows and exited with 0.

**Cause.** With a known table, every narrower line that did not start with a number was a title.

**Fix.** A line is no title if most of its fields are column names, under any delimiter. A narrower line with a number
or a date in any field loses that presumption too. Lines that `--header-line` skips are now printed. Cost:
`Exported,2027-01-14` directly above the header needs `--header-line`.

**Test.** `test_rows_above_a_wider_header_are_no_title`, `test_lines_above_the_header_are_reported`.
