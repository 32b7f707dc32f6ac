# A failed insert named the key of one part

**Found by.** The independent test of clients.

**Symptom.** A retry under the key in the error's note left 2.2M rows for 1.2M.

**Cause.** Each request added the note, with its derived key.

**Fix.** `insert` and `insert_batches` add it, with the key of the call.

**Test.** `test_retry_under_the_key_of_the_error_stores_no_row_twice`.
