# Work on texts escaped a query's memory limit and deadline

**Found by** the independent test of access (known bugs 5.5 and 5.13).

**Symptom.** `MAX(MAX(note)) OVER ()` on 200,000 groups took 3.7 GiB. A `LIKE` with 400 wildcards ran for 24 s past its
deadline.

**Causes.** `take_interval` copied a text for each repeated index without charging it. A whole dictionary was matched in
one Arrow call.

**Fix.** `take_interval` charges the growth first, which also covers joins and regrouping. Texts are matched in slices
whose size falls with the number of wildcards.

**Cost.** One pass over the lengths of the texts.

**Test.** `tests/limits/test_text_work.py`.
