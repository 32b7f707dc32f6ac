"""The web console in headless Chromium. Set DRAFTMARK_SCREENSHOT_DIRECTORY to keep screenshots."""

import os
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
    page.on("request", lambda request: urls.append(request.url))
    page.goto(f"{cluster.gateways[0].http_url}/console")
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


def test_time_series_has_a_band_and_is_checked_exactly(page, shipments_table):
    sql = f"SELECT date_trunc('hour', t) AS hour, AVG(cost) AS cost FROM {shipments_table}"
    run_query(page, sql + " WHERE lane = 'lane-3' AND weight > 200 GROUP BY 1 ORDER BY 1")
    expect(page.locator("#chart .band")).to_have_count(1)
    expect(page.locator("#summary")).to_contain_text("complete · watermark")
    expect(page.locator("#warning")).to_be_hidden()
    page.click("#check")
    expect(page.locator("#verdict")).to_contain_text("of 50 intervals hold the exact value")


def check_exactly(page, expected_verdict):
    page.click("#check")
    expect(page.locator("#verdict")).to_contain_text(expected_verdict)


def test_every_group_of_a_wrong_top_n_is_checked(page, shipments_table):
    sql = f"SELECT lane, AVG(cost) FROM {shipments_table} WHERE weight BETWEEN 90 AND 310"
    run_query(page, sql + " GROUP BY 1 ORDER BY 2 DESC LIMIT 20")
    check_exactly(page, "of 20 intervals hold")
    expect(page.locator("#verdict")).to_contain_text("Groups that only the exact result lists")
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
    expect(page.locator("#chart .may-be-empty").first).to_be_visible()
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
    expect(page.locator("#chart .whisker")).to_have_count(12)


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
    page.dispatch_event("#token", "change")
    expect(page.locator("#tables details")).to_have_count(100)
    expect(page.locator("#run")).to_be_in_viewport()


def test_numeric_keys_and_totals_keep_their_digits(page, session):
    table = session.create_table("rate NUMERIC(18, 15), amount NUMERIC(18, 2)")
    session.insert_columns(table, rate=["100.000000000000001"], amount=["9999999999999999.99"])
    run_query(page, f"SELECT rate, SUM(amount) FROM {table} GROUP BY 1", "exact")
    expect(page.locator("#result td")).to_have_text(["100.000000000000001", "9,999,999,999,999,999.99"])
