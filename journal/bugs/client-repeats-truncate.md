# The client resent a TRUNCATE after a nested comment

**Found by.** The independent code review.

**Symptom.** After a lost response, the statement ran twice and deleted later rows.

**Cause.** The client recognized changing statements with a regular expression that did not nest comments.

**Fix.** It uses the server's comment scanner, and repeats only what it recognizes as a query.

**Cost.** None measured.

**Test.** `test_only_queries_are_repeated` in `tests/client/test_client.py`.

A later independent test on a real cluster dropped the response to `DELETE` after a nested comment with `select` in it,
and to `TRUNCATE` after a comment that a CR ends: neither was resent.
