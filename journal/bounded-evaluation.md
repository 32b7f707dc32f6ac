# One bound on the evaluation of expressions

**Problem.** 0.5.0 had four bounds: chunks if an expression's root was a text, slices for conditions, 131,072 rows for
generated columns, and a charge after each text vector was built. Each missed a case: a text inside a number, a `CASE` of
1,000 numeric branches, a dictionary that expands, an insert. Outside a query, no charge did anything.

**Design.** Every evaluation runs through `chunks.map_chunks`. Each operator charges the current chunk before it
allocates. A chunk that passes a limit is abandoned and restarted with fewer rows, and the next one is sized from the last one's load.

| Limit of a chunk | Value | Reason |
|---|---|---|
| Live bytes | 64 MiB | Memory, with or without a query. A query's budget is charged too. |
| Characters that one text operator reads and writes, plus 200 for each row | 1 MiB | It holds the GIL, and the deadline is checked between operators |
| Rows of one operator on Decimals | 32,768 | Their size is known only afterwards |

One row is always attempted, so no stored row is unreadable: a text has at most 65,535 bytes. Results accumulate outside the chunk,
in the query's budget. A text over rows is dictionary-encoded as it is built. Generated columns nest a second `map_chunks`,
whose chunk is charged for those results, so a reader gets fewer rows at a time if their texts are long and distinct.

| Option | Why not |
|---|---|
| A static bound on each node's text length | The longest text sets the size of all chunks: one long name in a joined table gives chunks of a few rows. It is also a second model of each operator, and that is what had failed. |
| A fixed 1,400 bytes for each Decimal | 5,000 ordinary groups would count as 21 MB, and enter the shared pool |
| Refusing long texts in generated columns | It would not open the directories that already have such rows |

**What chunks broke.** Two operators needed the whole frame. `require_distinct` compared only the groups of one chunk,
also in 0.5.0 for a text key; it now runs on the concatenated result. A lookup encoded the joined table again for each chunk; it now
builds an index at its second small call.

**Limits.** A text is counted in characters, and Python takes up to four bytes for each. A chunk of texts of 60,000
characters has about 14 rows, so its fixed cost shows.
