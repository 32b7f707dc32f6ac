# Rows above a wider header were skipped as a title

**Found by.** The independent test of clients.

**Symptom.** `cat old.csv new.csv`, with one more column in the second file, lost 40 rows and exited with 0.

**Cause.** With a known table, every narrower line that did not start with a number was a title.

**Fix.** A line is no title if most of its fields are column names, under any delimiter. A narrower line with a number
or a date in any field loses that presumption too. Lines that `--header-line` skips are now printed. Cost:
`Exported,2027-01-14` directly above the header needs `--header-line`.

**Test.** `test_rows_above_a_wider_header_are_no_title`, `test_lines_above_the_header_are_reported`.

The independent test of this fix, on a real cluster, found ordinary titles refused that 0.3.0 loaded (`Cost`, `Note:`,
`Total rows:,2`, `From,2027-01-01`), and narrower rows without a header still skipped. Now a list of names counts only
if a line follows it above the header, a label with a colon is no row, and a number or date counts only if the line's
kinds of values fit a row below. Lines that all look like the first columns of the rows below are refused. One line of
text, or lines of one field whose values the first rows lack, cannot be told from a title, and are printed as one.
Tests: `test_narrower_rows_of_text_above_the_header_are_no_title`, `test_title_that_is_unlike_the_rows_needs_no_option`.
