# A result was changed on its way to the client

**Found by** the independent tests of clients and of serving, and the review of the source.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `answer_columns = off`, `COPY` had bounds in place of values after its first MiB. | Only the first table of a stream lost its bounds, and the encoder paired columns leniently. | One selection applies to every page. The encoder refuses a page with another column count. | `test_every_page_omits_the_bounds_without_answer_columns` |
| A failed export looked complete over HTTP/1.0. | The close ends the body, and `transport.abort()` sends an ordinary FIN. | The socket has `SO_LINGER` 0 until the kernel has the last byte, so an error, a shutdown and a kill all send a reset. | `test_failed_stream_for_http_1_0_ends_with_a_reset` |
| The notice said "within 0" of undecided booleans and of cells with NULL bounds. | The maximum skipped NaN. | It counts those cells as undecided. | `tests/postgres/test_notices.py` |
| Polars' partitioned read returned one row, and ConnectorX padded a frame. | ConnectorX reads `min, max` by position, where the second column was `min_low`. It sizes a frame by a `COUNT(*)`, which was estimated. | Its two probes, known by their aliases, have no bounds, and are exact for plain rows. | `test_connectorx_gets_the_exact_range_and_count_of_plain_rows` |

ConnectorX sends no `application_name`, so the defaults that dbt gets could not be used. Its count of a grouped query stays an estimate: an exact one
would turn every such query into a scan, and still differ from the groups that the models list. Refusing streams over HTTP/1.0 would have broken
exports behind nginx's defaults.

**A regression**, found by the independent test of the fixes to writes and clients: over HTTP/1.0 and TLS, every stream hung after its last row. To wait for an
empty write buffer, the gateway set its limit to 0. A TLS transport pauses at the limit, not above it, so it paused while empty and never resumed. Its limit is
now 1 (`test_stream_for_http_1_0_ends_over_tls`). The wait does not cover the encrypted bytes in the TCP transport beneath, which uvloop does not expose. If
those are lost, the client sees no `close_notify`, but no reset either.

**Cost.** One `endswith` for each PostgreSQL statement.
