"""`load` of a file that restores earlier rows of a table with a primary key."""

import uuid

import pytest

from draftmark.client import connect

OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the third file passes for a moved first one")


@pytest.mark.parametrize("is_one_command", [True, pytest.param(False, marks=OPEN_BUG)])
def test_last_file_wins_if_it_equals_the_first(cluster, run_command, tmp_path, is_one_command):
    table, paths = f"t_{uuid.uuid4().hex[:12]}", [tmp_path / f"day-{index}.csv" for index in range(3)]
    for path, state in zip(paths, ("open", "closed", "open"), strict=True):
        path.write_text(f"id,state\n1,{state}\n")
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query(f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, state TEXT)")
        for arguments in [paths, paths] if is_one_command else [[path] for path in paths]:
            run_command("load", table, *arguments)
        assert client.query(f"SELECT state FROM {table}", mode="exact").table["state"].to_pylist() == ["open"]
