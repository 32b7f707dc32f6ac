# One user stalled all catalog queries

**Found by** a reading of this journal (known bug 5.13).

**Symptom.** Behind 20 slow catalog queries of one user, another user's metadata query would wait for 100 s.

**Cause.** One child process served them in order of arrival.

**Fix.** Each user runs one query at a time and gets a share of the queue. A query that waits 0.25 s for the first child
goes to a second one.

**Cost.** 160 MB on a gateway that has needed the second child.

**Test.** `test_slow_queries_of_one_user_do_not_delay_another` in `tests/postgres/test_catalog_queries.py`.
