# `to_pandas` rounded integers and turned numbers into text

**Found by.** The project's journal, and the independent test of clients.

**Symptom.** A nullable BIGINT above 2^53 was rounded. With two outputs named `max`, 9.5 became `'9.5'`.

**Cause.** Arrow converts integers with NULLs to doubles, and chooses conversions by column name.

**Fix.** Columns are converted under distinct names, and a column that would be rounded is `Int64`.

**Cost.** None measured.

**Test.** `test_data_frame_has_the_values_of_the_answer` in `tests/client/test_client.py`.

`draftmark sql` had a like fault: it printed the REAL 0.7 as 0.699999988079071. It converts through text, as the gateway
does (`test_real_is_printed_as_its_shortest_text`).
