"""The web console in headless Chromium. Set DRAFTMARK_SCREENSHOT_DIRECTORY to keep screenshots."""

import csv
import os
import re
import shutil

import pytest

sync_api = pytest.importorskip("playwright.sync_api")
expect = sync_api.expect
expect.set_options(timeout=60_000)

pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not on PATH")


@pytest.fixture(scope="module")
def browser():
    with sync_api.sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--disable-gpu"])
        yield browser
        browser.close()


@pytest.fixture
def page(browser, cluster, request):
    page = browser.new_page(viewport={"width": 1200, "height": 900})
    errors, urls = [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: "Content Security Policy" in message.text and errors.append(message.text))
    page.on("request", lambda request: urls.append(request.url))
    page.goto(cluster.gateways[0].http_url)
    page.fill("#token", cluster.token)
    yield page
    if directory := os.environ.get("DRAFTMARK_SCREENSHOT_DIRECTORY"):
        page.screenshot(path=f"{directory}/{request.node.name}.png")
    page.close()
    assert not errors
    assert all(url.startswith(cluster.gateways[0].http_url) for url in urls)


def run_query(page, sql, mode="model"):
    page.fill("#sql", sql)
    page.select_option("#mode", mode)
    page.click("#run")


def read_series(page):
    """Return the number of values in each series of the chart, by its id."""
    expect(page.locator("#chart svg")).to_be_visible()
    script = (
        "chart => echarts.getInstanceByDom(chart).getOption().series.map(({ id, data }) => [id.trim(), data.length])"
    )
    return dict(page.eval_on_selector("#chart", script))


def show_rows(page, columns, rows):
    """Show an answer whose last three columns are an estimate and its bounds."""
    fields = {"columns": columns, "rows": rows, "bound_indices": [len(columns) - 2, len(columns) - 1]}
    page.route("**/v1/query", lambda route: route.fulfill(json=route.fetch().json() | fields))
    run_query(page, "SELECT 1")


def test_streamed_result_is_limited(page, shipments_table):
    run_query(page, f"SELECT '{'x' * 4000}' AS padding FROM {shipments_table}")
    expect(page.locator("body")).to_contain_text("The result exceeds 256 MiB")


def test_time_series_has_a_band_and_is_checked_exactly(page, shipments_table):
    sql = f"SELECT date_trunc('hour', t) AS hour, AVG(cost) AS cost FROM {shipments_table}"
    run_query(page, sql + " WHERE lane = 'lane-3' AND weight > 200 GROUP BY 1 ORDER BY 1")
    assert read_series(page)["band"] == 50
    expect(page.locator("#chart")).to_contain_text("2027-01-06")
    expect(page.locator("#chart")).to_contain_text("hour (UTC")
    expect(page.locator("#summary")).to_contain_text("complete · watermark")
    expect(page.locator("#warning")).to_be_hidden()
    page.click("#check")
    expect(page.locator("#verdict")).to_contain_text("of 50 intervals hold the exact value")


def check_exactly(page, expected_verdict):
    expect(page.locator("#summary, #error").filter(visible=True)).to_contain_text("watermark")  # Shows a refusal.
    page.click("#check")
    expect(page.locator("#verdict")).to_contain_text(expected_verdict)


def test_every_group_of_a_wrong_top_n_is_checked(page, shipments_table):
    sql = f"SELECT lane, AVG(cost) FROM {shipments_table} WHERE weight BETWEEN 90 AND 310"
    run_query(page, sql + " GROUP BY 1 ORDER BY 2 DESC LIMIT 20")
    check_exactly(page, "of 20 intervals hold")
    expect(page.locator("#verdict")).to_contain_text(re.compile(r"only the exact result lists: \d+ \(lane-\d+"))
    expect(page.locator("#result")).to_contain_text("not in the exact result")


def test_rows_are_matched_without_their_group_column(page, shipments_table):
    run_query(page, f"SELECT COUNT(*) FROM {shipments_table} GROUP BY lane ORDER BY 1 DESC")
    check_exactly(page, "300 of 300 intervals hold")


def test_check_uses_the_clock_of_the_answer(page, shipments_table):
    run_query(page, f"SELECT now(), COUNT(*) + extract(second FROM now()) * 1000 FROM {shipments_table}")
    expect(page.locator("#summary")).to_be_visible()
    page.wait_for_timeout(1100)
    check_exactly(page, "1 of 1 intervals hold")


def test_unbounded_ratio_is_labelled_and_holds(page, shipments_table):
    ratio = "SUM(cost) / (SUM(weight) FILTER (WHERE cost > 500) - SUM(weight) FILTER (WHERE cost > 500.1))"
    run_query(page, f"SELECT {ratio} AS ratio FROM {shipments_table}")
    expect(page.locator("#result")).to_contain_text("unbounded")
    check_exactly(page, "1 of 1 intervals hold")


def test_groups_that_may_be_empty_are_marked(page, shipments_table):
    sql = f"SELECT date_trunc('hour', t) AS hour, AVG(cost) FROM {shipments_table}"
    run_query(page, sql + " WHERE lane = 'lane-9' AND weight > 2000 GROUP BY 1 ORDER BY 1")
    expect(page.locator("#result")).to_contain_text("may be empty")
    assert read_series(page)["may-be-empty"] > 0
    check_exactly(page, "Listed groups without rows")
    expect(page.locator("#verdict")).not_to_contain_text("not marked")


def test_partial_answer_has_a_banner(page, shipments_table):
    def label_as_partial(route):
        route.fulfill(json=route.fetch().json() | {"status": "partial", "lagging_shards": {"shard-1": None}})

    page.route("**/v1/query", label_as_partial)
    run_query(
        page, f"SELECT lane, SUM(cost) FROM {shipments_table} WHERE weight > 900 GROUP BY 1 ORDER BY 2 DESC LIMIT 12"
    )
    expect(page.locator("#warning")).to_have_text("PARTIAL: rows are missing from shard-1.")
    assert read_series(page)["whisker"] == 3 * 12


def test_text_stays_text_and_integers_keep_their_digits(page, session):
    markup = "<img src=x onerror=alert(1)>"
    table = session.create_table("k TEXT, x BIGINT")
    session.insert_columns(table, k=[markup, "<b>"], x=[2**62 + 1, 1])
    run_query(page, f'SELECT k, SUM(x) AS "<i>" FROM {table} GROUP BY k', "exact")
    expect(page.locator("#result")).to_contain_text(markup)
    expect(page.locator("#result")).to_contain_text(f"{2**62 + 1:,}")
    expect(page.locator("main img, main b, main i")).to_have_count(0)
    run_query(page, 'SELECT COUNT(*) FROM "<b>absent"')
    expect(page.locator("#error")).to_contain_text("<b>absent")


def test_health_page_lists_tables(page, shipments_table):
    page.click("#health-link")
    expect(page.locator("#health-page")).to_contain_text("under-replicated shards")
    expect(page.locator("#health-page tr", has_text=shipments_table).first).to_contain_text("600,000")


def test_long_table_list_leaves_the_editor_in_view(page):
    tables = [{"name": f"table_{index}", "columns": []} for index in range(100)]
    page.route("**/v1/tables", lambda route: route.fulfill(json={"tables": tables}))
    page.click("#sign-in button")
    expect(page.locator("#tables details")).to_have_count(100)
    expect(page.locator("#run")).to_be_in_viewport()


def test_numeric_keys_and_totals_keep_their_digits(page, session):
    table = session.create_table("rate NUMERIC(18, 15), amount NUMERIC(18, 2)")
    session.insert_columns(table, rate=["100.000000000000001"], amount=["9999999999999999.99"])
    run_query(page, f"SELECT rate, SUM(amount) FROM {table} GROUP BY 1", "exact")
    expect(page.locator("#result td")).to_have_text(["100.000000000000001", "9,999,999,999,999,999.99"])
    expect(page.locator("#summary")).to_contain_text("exact")
    expect(page.locator("#summary")).not_to_contain_text("confidence")


def test_float_totals_are_shown_without_their_rounding_errors(page, session):
    table = session.create_table("small DOUBLE PRECISION, large DOUBLE PRECISION")
    session.insert_columns(table, small=[0.1, 0.2], large=[123456789012345.0, 1.0])
    run_query(page, f"SELECT SUM(small), SUM(large) FROM {table}", "exact")
    expect(page.locator("#result td")).to_have_text(["0.3", "123,456,789,012,346"])
    expect(page.locator("#result td span").first).to_have_attribute("title", "0.30000000000000004")


def test_first_slow_click_on_run_signs_in_and_runs(page, cluster, shipments_table):
    page.fill("#sql", "SELECT 41 + 1")
    page.fill("#token", f" {cluster.token}")
    page.click("#run", delay=500)
    expect(page.locator("#result td")).to_have_text(["42"])
    expect(page.locator("#sign-out")).to_be_visible()


def test_wrong_token_does_not_sign_in(page):
    page.fill("#token", "incorrect")
    page.press("#token", "Enter")
    expect(page.locator("#error")).to_be_visible()
    expect(page.locator("#sign-out")).to_be_hidden()


def test_editor_and_history_last_until_sign_out_and_hold_no_password(page):
    for sql in ("SELECT 'a&b'", "SELECT 'password'", "SELECT 'c'"):
        run_query(page, sql, "exact")
        expect(page.locator("#result td")).to_have_text([sql.split("'")[1]])
    page.fill("#sql", "SELECT unfinished")
    page.reload()
    expect(page.locator("#sql")).to_have_value("SELECT unfinished")
    expect(page.locator("#history option")).to_have_text(["History", "SELECT 'c'", "SELECT 'a&b'"])
    page.select_option("#history", label="SELECT 'a&b'")
    link = page.eval_on_selector("#share", "link => link.href")
    with page.expect_event("load"):
        page.click("#sign-out")
    expect(page.locator("#token")).to_have_value("")
    expect(page.locator("#sql")).to_have_value("")
    expect(page.locator("#history option")).to_have_count(1)
    page.goto(link)
    expect(page.locator("#sql")).to_have_value("SELECT 'a&b'")
    expect(page.locator("#result")).to_be_empty()


def test_large_result_is_paged_sorted_and_exported(page):
    show_rows(page, ["k", "n", "n_low", "n_high"], [[f'="{index}', index, index, index + 1] for index in range(18_000)])
    page.click("#next-page")
    expect(page.locator("#page-range")).to_have_text("Rows 501 to 1,000 of 18,000")
    expect(page.locator("#result td").first).to_have_text('="500')
    for _ in range(2):
        page.click("#result th:nth-child(2) button")
    expect(page.locator("#result td").first).to_have_text('="17999')
    expect(page.locator("#chart-note")).to_contain_text("5,000 of 18,000 rows are drawn. Drag the slider")
    with page.expect_download() as download:
        page.click("#export")
    header, *rows = csv.reader(download.value.path().read_text().splitlines())
    assert header == ["k", "n", "n_low", "n_high", "confidence", "watermark", "status", "max_error_met"]
    assert (len(rows), rows[0][:4]) == (18_000, ["'=\"17999", "17999", "17999", "18000"])


def test_running_query_is_cancelled(page):
    page.route("**/v1/query", lambda route: None)
    with page.expect_request("**/v1/query"):
        run_query(page, "SELECT 1")
    with page.expect_event("requestfailed"):
        page.click("#cancel")
    expect(page.locator("#error")).to_contain_text("cancelled")
    expect(page.locator("#run")).to_be_enabled()


def test_health_page_shows_a_lost_node_and_then_a_hung_gateway(page):
    nodes = [{"node_id": f"node-{index}", "state": state} for index, state in enumerate(["up", "unreachable", "up"])]
    page.route("**/v1/status", lambda route: route.fulfill(json=route.fetch().json() | {"nodes": nodes}))
    page.click("#health-link")
    expect(page.locator("#health-page .missed", has_text="2 of 3")).to_be_visible()
    page.route("**/v1/status", lambda route: None)
    expect(page.locator("#error")).to_contain_text("did not answer")
    expect(page.locator("#health-page")).not_to_contain_text("complete")


def test_wide_intervals_do_not_flatten_lines_and_each_key_has_its_own(page):
    rows = [
        [lane, f"2027-01-05T{hour:02}:00:00Z", cost + hour, cost + hour - 9, cost + hour + 9]
        for hour in range(24)
        for lane, cost in (("east", 600), ("west", 500))
    ]
    rows[6][3:], rows[21][3:] = [-100_000, 300_000], [None, None]
    show_rows(page, ["lane", "hour", "cost", "cost_low", "cost_high"], rows)
    assert read_series(page).items() >= {"line east": 24, "line west": 24}.items()
    expect(page.locator("#chart-note")).to_have_text("Intervals that extend beyond the axis: 2.")
    expect(page.locator("#chart text", has_text="550")).to_be_visible()


def test_ids_are_bars_with_whole_labels(page):
    show_rows(page, ["id", "n", "n_low", "n_high"], [[7_000_000_000 + index**3, 9, 8, 11] for index in range(20)])
    assert read_series(page)["bar"] == 20
    expect(page.locator("#chart")).to_contain_text("7,000,006,859")
    page.hover("#chart")
    expect(page.locator("#chart")).to_contain_text("9 (8 to 11)")


def test_result_of_an_earlier_query_is_marked_and_cannot_be_checked(page, shipments_table):
    queries = [f"SELECT COUNT(*) FROM {shipments_table} WHERE lane = 'lane-{index}'" for index in range(2)]
    for sql in queries:
        run_query(page, sql)
        expect(page.locator("#check")).to_be_enabled()
    page.select_option("#history", label=queries[0])
    expect(page.locator("#check")).to_be_disabled()
    expect(page.locator("#export")).to_be_disabled()
    expect(page.locator("#outdated")).to_contain_text(queries[1])


def test_rows_that_estimates_chose_are_not_called_exact(page, shipments_table):
    page.route("**/v1/query", lambda route: route.fulfill(json=route.fetch().json() | {"max_error_met": True}))
    run_query(page, f"SELECT lane FROM {shipments_table} WHERE cost > 99 GROUP BY 1 ORDER BY SUM(cost) DESC LIMIT 2")
    expect(page.locator("#summary")).to_contain_text("the choice of rows are within 2%")
    expect(page.locator("#check")).to_be_enabled()


def test_group_that_is_excluded_below_a_window_has_rows(page, shipments_table):
    # With WHERE, some samples leave a listed lane possibly empty, and the models refuse the subquery's LIMIT.
    lanes = f"SELECT lane, AVG(cost) FILTER (WHERE weight BETWEEN 90 AND 310) a FROM {shipments_table} GROUP BY 1"
    run_query(page, f"SELECT lane, a, rank() OVER (ORDER BY a) FROM ({lanes} ORDER BY 2 DESC LIMIT 20) x")
    check_exactly(page, "Listed groups that the exact result leaves out")
    expect(page.locator("#result")).not_to_contain_text("has no rows")


def test_check_is_refused_after_the_table_was_replaced(page, session):
    table = session.create_table("x BIGINT")
    run_query(page, f"SELECT COUNT(*) FROM {table}")
    expect(page.locator("#check")).to_be_enabled()
    session.run_query(f"DROP TABLE {table}")
    session.run_query(f"CREATE TABLE {table} (x BIGINT)")
    page.click("#check")
    expect(page.locator("#error")).to_contain_text("was replaced")


def test_check_is_refused_after_a_column_was_replaced(page, session):
    table = session.create_table("x BIGINT, label TEXT")
    session.run_query(f"SELECT COUNT(*) FROM {table}", min_watermark=session.insert_columns(table, label=["a"]))
    run_query(page, f"SELECT label, COUNT(*) FROM {table} GROUP BY 1")
    expect(page.locator("#check")).to_be_enabled()
    session.run_query(f"ALTER TABLE {table} DROP COLUMN label")
    session.run_query(f"ALTER TABLE {table} ADD COLUMN label TEXT")
    page.click("#check")
    expect(page.locator("#error")).to_contain_text("its columns have changed")
    assert "has no rows" not in page.text_content("#result")


def test_line_breaks_at_hours_without_rows(page):
    rows = [[f"2027-01-05T{hour:02}:00:00Z", 9, 8, 11] for hour in (0, 1, 8, 9, 20)]
    show_rows(page, ["hour", "n", "n_low", "n_high"], rows)
    assert read_series(page).items() >= {"line": 7, "band": 7, "isolated": 1}.items()


def test_keys_and_exact_values_are_not_shown_as_others(page):
    rows = [[None, *[99.99999] * 3], ["NULL", 999.992, 999.991, 999.993], ["", 1, 1, 1], [2027, 1, 1, 1]]
    show_rows(page, ["k", "n", "n_low", "n_high"], rows)
    expected = ["NULL", "99.99999", '"NULL"', "999.99999.99 to 1,000", '""', "1", "2027", "1"]
    expect(page.locator("#result td")).to_have_text(expected)
    show_rows(page, ["code", "n", "n_low", "n_high"], [["1234-56-78", 1, 1, 1], ["1234-56-79", 1, 1, 1]])
    expect(page.locator("#chart")).to_contain_text("1234-56-79")


def test_sorting_uses_every_digit(page):
    run_query(page, "SELECT 99999999999999.9902 AS x UNION ALL SELECT 99999999999999.9901")
    page.click("#result th button")
    expect(page.locator("#result td").first).to_contain_text(".9901")


def test_tabs_keep_their_own_drafts_and_sign_out_together(browser, cluster):
    with browser.new_context() as context:
        pages = [context.new_page() for _ in range(2)]
        for index, page in enumerate(pages):
            page.goto(cluster.gateways[0].http_url)
            page.fill("#token", cluster.token)
            run_query(page, f"SELECT {index}")
            expect(page.locator("#result td")).to_have_text([str(index)])
        pages[0].reload()
        expect(pages[0].locator("#sql")).to_have_value("SELECT 0")
        pages[0].click("#sign-out")
        expect(pages[1].locator("#token")).to_be_visible()
        expect(pages[1].locator("#sql")).to_have_value("")
        expect(pages[1].locator("#result")).to_be_empty()


def test_health_page_shows_lagging_shards_and_asks_for_a_refused_token(page):
    fields = {"ready": False, "status": "partial", "lagging_shard_count": 3}
    page.route("**/v1/status", lambda route: route.fulfill(json=route.fetch().json() | fields))
    page.click("#health-link")
    expect(page.locator("#health-page")).to_contain_text("partial, not ready")
    expect(page.locator("#health-page")).to_contain_text("3shards behind the watermark")
    page.route("**/v1/status", lambda route: route.fulfill(status=401, json={"error": {"message": "not valid"}}))
    expect(page.locator("#token")).to_be_visible()


def test_imprecise_answer_has_a_banner_marked_cells_and_a_remedy(page, shipments_table):
    sql = f"SELECT lane, COUNT(*), AVG(cost) FROM {shipments_table} WHERE weight BETWEEN 90 AND 310 GROUP BY 1"
    run_query(page, sql)
    expect(page.locator("#wide")).to_contain_text(re.compile(r"\d+ of 600 values, marked ≈, may be off by over 2%"))
    assert 0 < page.locator("#result .wide").count() < 600
    page.select_option("#measure", label="avg")
    with page.expect_request(lambda request: request.method == "POST") as request:
        page.click("#refine")
    assert request.value.post_data_json.items() >= {"mode": "auto", "timeout_ms": 10_000}.items()
    expect(page.locator("#summary")).to_contain_text("are within 2%")
    expect(page.locator("#wide, #result .wide").filter(visible=True)).to_have_count(0)
    expect(page.locator("#measure option:checked")).to_have_text("avg")


@pytest.mark.parametrize("keyword", ["PASSWORD", "IDENTIFIED BY"])
def test_password_leaves_the_screen_with_the_editors_text(page, keyword):
    page.route("**/v1/query", lambda route: route.fulfill(json={"columns": [], "rows": [], "command": "CREATE ROLE"}))
    run_query(page, f"CREATE USER ann {keyword} 'correct horse'")
    expect(page.locator("#summary")).to_contain_text("succeeded")
    expect(page.locator("#sql")).to_have_value("")
    expect(page.locator("#outdated")).to_be_visible()
    assert "correct horse" not in page.content() + page.evaluate("JSON.stringify([localStorage, sessionStorage])")


def test_hours_that_are_not_adjacent_are_separate_points(page, session):
    table = session.create_table("t TIMESTAMP")
    session.insert_columns(table, t=[f"2027-01-05 {hour:02}:30:00" for hour in (0, 4, 8, 12)])
    run_query(page, f"SELECT date_trunc('hour', t), COUNT(*) FROM {table} GROUP BY 1", "exact")
    assert read_series(page)["isolated"] == 4
    run_query(page, f"SELECT time_bucket('4 hours', t), COUNT(*) FROM {table} GROUP BY 1", "exact")
    expect(page.locator("#result")).to_contain_text("time_bucket")
    assert read_series(page)["isolated"] == 0


@pytest.mark.parametrize(("key", "width_us"), [("hour", 3_600_000_000), ("date_trunc('day', hour)", None)])
def test_outer_group_by_reports_an_unchanged_bucket(session, key, width_us):
    table = session.create_table("t TIMESTAMP, lane TEXT")
    hours = f"SELECT date_trunc('hour', t) AS hour, lane, COUNT(*) AS n FROM {table} GROUP BY 1, 2"
    answer = session.run_query(
        f"SELECT {key}, MAX(n) FROM ({hours}) h GROUP BY 1", mode="exact", include_group_ids=True
    )
    assert answer.get("time_bucket_us") == width_us


def test_nested_truncation_reports_the_wider_bucket(session):
    table = session.create_table("t TIMESTAMPTZ")
    sql = f"SELECT date_trunc('day', date_trunc('week', t)), COUNT(*) FROM {table} GROUP BY 1"
    answer = session.run_query(sql, time_zone="America/New_York", include_group_ids=True)
    assert answer["time_bucket_us"] == 7 * 86_400_000_000


def test_check_breaks_the_line_extends_the_axis_and_is_exported(page):
    hours = [f"2027-01-05T{hour:02}:00:00Z" for hour in range(5)]

    def answer_query(route):
        rows = dict.fromkeys("01234", (9, 8, 11))
        if route.request.post_data_json["mode"] == "exact":
            rows = dict.fromkeys("0134", (9, 9, 9)) | {"1": (900, 900, 900)}
        fields = {"columns": ["hour", "n", "n_low", "n_high"], "bound_indices": [2, 3], "group_ids": list(rows)}
        fields["rows"] = [[hours[int(group_id)], *cells] for group_id, cells in rows.items()]
        route.fulfill(json=route.fetch(post_data={"sql": "SELECT 1"}).json() | fields)

    page.route("**/v1/query", answer_query)
    run_query(page, "SELECT 1")
    assert read_series(page)["line"] == 5
    check_exactly(page, "Listed groups without rows: 1")
    script = "chart => echarts.getInstanceByDom(chart).getOption().series.find(({ id }) => id === 'line ').data"
    line = page.eval_on_selector("#chart", script)
    assert [isinstance(item, dict) for item in line] == [True, True, False, True, True]
    expect(page.locator("#chart text", has_text="800")).to_be_visible()
    with page.expect_download() as download:
        page.click("#export")
    rows = list(csv.DictReader(download.value.path().read_text().splitlines()))
    assert [(row["n_exact"], row["has_rows"]) for row in rows[1:3]] == [("900", "true"), ("", "false")]


@pytest.mark.parametrize("measure", ["COUNT(*)", "SUM(absent)"])
def test_outcome_of_a_query_survives_a_visit_to_the_health_page(page, shipments_table, measure):
    routes = []
    page.route("**/v1/query", lambda route: routes.append(route))
    run_query(page, f"SELECT lane, {measure} FROM {shipments_table} GROUP BY 1")
    expect(page.locator("#waiting")).to_be_visible()
    page.click("#health-link")
    expect(page.locator("#health-page")).to_contain_text("nodes up")
    while not routes:
        page.wait_for_timeout(10)
    routes[0].continue_()
    expect(page.locator("#run")).to_be_enabled()
    with page.expect_response("**/v1/tables"):
        page.click("#query-link")
    if measure == "COUNT(*)":
        assert int(page.get_attribute("#chart svg", "width")) > 500
    else:
        expect(page.locator("#error")).to_contain_text("absent")
    expect(page.locator("#waiting")).to_be_hidden()


def test_link_is_copied(page):
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    page.fill("#sql", "SELECT 1")
    page.click("#share")
    expect(page.locator("#share-outcome")).to_have_text("Copied.")
    assert "#query?sql=SELECT+1" in page.evaluate("navigator.clipboard.readText()")


def test_insert_whose_response_is_lost_is_stored_once(page, session):
    table = session.create_table("n BIGINT")
    page.route("**/v1/query", lambda route: route.fetch() and route.abort(), times=1)
    with page.expect_response("**/v1/query") as response:
        run_query(page, f"INSERT INTO {table} VALUES (1)")
    assert (response.value.request.post_data_json["attempt"][1], response.value.status) == (1, 200)
    assert session.run_query(f"SELECT count(*) FROM {table}", mode="exact")["rows"][0][0] == 1


def count_rows(session, table):
    return session.run_query(f"SELECT count(*) FROM {table}", mode="exact")["rows"][0][0]


@pytest.mark.parametrize("prefix", ["", "/* /* x */ select */ "])
def test_double_click_and_held_key_run_a_write_once(page, session, prefix):
    table = session.create_table("n BIGINT")
    page.evaluate("() => { window.nowMs = 0; performance.now = () => window.nowMs; }")
    attempts = []
    page.on("request", lambda request: request.method == "POST" and attempts.append(request))
    run_query(page, f"{prefix}INSERT INTO {table} VALUES (1)")
    expect(page.locator("#summary")).to_contain_text("INSERT 0 1")
    page.evaluate("window.nowMs = 250")
    page.click("#run")
    page.evaluate("window.nowMs = 5000")
    page.dispatch_event("#sql", "keydown", {"key": "Enter", "ctrlKey": True, "repeat": True})
    expect(page.locator("#run")).to_be_enabled()
    assert (count_rows(session, table), len(attempts)) == (1, 1)
    with page.expect_response("**/v1/query"):
        page.click("#run")
    assert count_rows(session, table) == 2


def test_insert_that_is_run_again_after_a_reload_is_stored_once(page, session):
    table, responses = session.create_table("n BIGINT"), []
    page.route("**/v1/query", lambda route: responses.append(route.fetch()), times=1)
    run_query(page, f"-- A comment\nINSERT INTO {table} VALUES (1)")
    while not responses:
        page.wait_for_timeout(10)
    page.reload()
    page.click("#run")
    expect(page.locator("#summary")).to_contain_text("INSERT 0 1")
    assert count_rows(session, table) == 1


def interrupt_stored_insert(page, sql):
    """Reload `page` after the gateway has stored the rows of `sql`, and before the console gets the response."""
    page.evaluate("""() => {
        const sendRequest = fetch;
        window.fetch = (path, options) => sendRequest(path, options).then(
            (response) => (options.method === "POST" ? new Promise(() => {}) : response));
    }""")
    with page.expect_response("**/v1/query") as response:
        run_query(page, sql)
    assert response.value.ok
    page.reload()


def read_values(session, table):
    return [row[0] for row in session.run_query(f"SELECT n FROM {table}", mode="exact")["rows"]]


@pytest.mark.parametrize("source", ["VALUES (1, 10)", "SELECT id, 10 FROM {table}"])
def test_upsert_that_is_run_again_replaces_a_later_row(page, session, source):
    table = session.create_table("id BIGINT PRIMARY KEY, n BIGINT")
    session.run_query(f"INSERT INTO {table} VALUES (1, 0)")
    interrupt_stored_insert(page, f"INSERT INTO {table} {source.format(table=table)}")
    session.run_query(f"INSERT INTO {table} VALUES (1, 20)")
    page.click("#run")
    expect(page.locator("#summary")).to_contain_text("INSERT 0 1")
    assert read_values(session, table) == [10]


def test_increment_that_is_run_again_is_applied_once(page, session):
    table = session.create_table("id BIGINT PRIMARY KEY, n BIGINT")
    session.run_query(f"INSERT INTO {table} VALUES (1, 0)")
    interrupt_stored_insert(page, f"INSERT INTO {table} SELECT id, n + 1 FROM {table}")
    page.click("#run")
    expect(page.locator("#error")).to_contain_text("its rows have changed")
    assert read_values(session, table) == [1]


def test_automatic_retry_of_a_rerun_keeps_a_later_row(page, session):
    table = session.create_table("id BIGINT PRIMARY KEY, n BIGINT")
    interrupt_stored_insert(page, f"INSERT INTO {table} VALUES (1, 10)")

    def replace_row_and_drop_response(route):
        route.fetch()
        session.run_query(f"INSERT INTO {table} VALUES (1, 20)")
        route.abort()

    page.route("**/v1/query*", replace_row_and_drop_response, times=1)
    page.click("#run")
    expect(page.locator("#summary")).to_contain_text("INSERT 0 1")
    assert read_values(session, table) == [20]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a finished attempt keeps no deletion_counts")
def test_insert_that_is_run_again_after_a_delete_is_stored_or_refused(page, session):
    table = session.create_table("n BIGINT")
    interrupt_stored_insert(page, f"INSERT INTO {table} VALUES (1)")
    session.run_query(f"DELETE FROM {table} WHERE n = 1")
    session.run_query(f"ALTER TABLE {session.create_table('n BIGINT')} ADD COLUMN m BIGINT")  # Refreshes the catalog.
    with page.expect_response("**/v1/query*") as response:
        page.click("#run")
    assert (response.value.status, read_values(session, table)) in [(200, [1]), (409, [])]


def test_rejected_session_leaves_nothing_for_the_next_user(page, shipments_table):
    run_query(page, f"SELECT lane, COUNT(*) FROM {shipments_table} GROUP BY 1")
    expect(page.locator("#result")).to_contain_text("lane-1")
    page.route("**/v1/status", lambda route: route.fulfill(status=401, json={"error": {"message": "not valid"}}))
    page.click("#health-link")
    expect(page.locator("#error")).to_contain_text("not valid")
    stored = page.content() + page.evaluate("JSON.stringify([localStorage, sessionStorage])")
    assert "lane-1" not in stored and shipments_table not in stored


def test_refused_query_is_retried_without_the_list_of_tables(page):
    refusal = {"status": 503, "json": {"error": {"message": "the gateway cannot reach the coordinator"}}}
    page.click("#sign-in button")
    expect(page.locator("#sign-out")).to_be_visible()
    page.route("**/v1/tables", lambda route: route.fulfill(**refusal))
    page.route("**/v1/query", lambda route: route.fulfill(**refusal), times=1)
    run_query(page, "SELECT 41 + 1")
    expect(page.locator("#result td")).to_have_text(["42"])
    page.select_option("#mode", "exact")
    expect(page.locator("#outdated")).to_contain_text("earlier settings")


def test_copy_is_downloaded_and_a_proxy_error_is_named(page):
    with page.expect_download() as download:
        run_query(page, "COPY (SELECT 7 AS n) TO STDOUT (FORMAT csv, HEADER)")
    assert download.value.path().read_text() == "n\n7\n"
    page.route("**/v1/query", lambda route: route.fulfill(status=502, body="<html>Bad Gateway</html>"))
    run_query(page, "SELECT 1")
    expect(page.locator("#error")).to_contain_text("HTTP status 502")


def test_long_result_is_parsed_in_slices_that_may_end_inside_a_text(page):
    run_query(page, "SELECT n, '],[' || n || '],[' AS label FROM generate_series(1, 90000) AS s(n) ORDER BY 1")
    expect(page.locator("#page-range")).to_have_text("Rows 1 to 500 of 90,000")
    with page.expect_download() as download:
        page.click("#export")
    _, *rows = csv.reader(download.value.path().read_text().splitlines())
    assert [row[:2] for row in rows] == [[str(n), f"],[{n}],["] for n in range(1, 90_001)]


def test_view_is_in_the_table_list(page, shipments_table):
    run_query(page, f"CREATE VIEW console_lanes AS SELECT lane FROM {shipments_table}")
    expect(page.locator("#tables details", has_text="console_lanes")).to_have_text(
        "console_laneslane text", ignore_case=True
    )
    run_query(page, "DROP VIEW console_lanes")
    expect(page.locator("#tables")).not_to_contain_text("console_lanes")
