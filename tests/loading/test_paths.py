"""Directories, globs and partition columns."""

import gzip
from contextlib import ExitStack
from pathlib import Path

import pytest

from draftmark.cli.load_inputs import open_files
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.files import InputFile
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.paths import list_files, parse_partitions
from tests.loading.samples import SCHEMA

DATA_PATHS = [Path("_data/_id=1/b.csv"), Path("_data/a[1].csv")]


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_file(name, text="x"):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(text)
    return Path(name)


@pytest.mark.parametrize("pattern", ["_data", "_data/", "_data/*", "_data/**/*.csv"])
def test_only_data_files_are_listed(pattern):
    for name in (*DATA_PATHS, "_data/_SUCCESS", "_data/_temporary/c.csv", "_data/.a.crc"):
        write_file(name)
    write_file("_data/empty.csv", "")
    assert list_files(pattern)[0] == DATA_PATHS
    assert list_files(str(DATA_PATHS[1])) == (DATA_PATHS[1:], [])
    assert list_files("_data/_SUCCESS")[0] == []


def test_missing_path_and_table_with_a_log_are_refused():
    write_file("table/_delta_log/0.json")
    for pattern, message in (("*.csv", "no such file"), ("table", "deleted rows")):
        with pytest.raises(DraftmarkError, match=message):
            list_files(pattern)


def read_lanes(name, text):
    file = InputFile(write_file(name, text), Notation(), parse_partitions(Path(name)))
    file.validate_rows(SCHEMA, list)
    return [lane for rows in file.read_rows(SCHEMA) for lane in rows["lane"].to_pylist()], file.compute_digests()[
        file.get_added_partitions()
    ]


@pytest.mark.parametrize("text", ["event_time\n2027-01-05\n", '{"event_time": "2027-01-05"}'])
def test_partition_value_is_part_of_the_contents(text):
    (east_lanes, east_digest), (west_lanes, west_digest) = (read_lanes(f"lane={lane}/a", text) for lane in "EW")
    assert (east_lanes, west_lanes) == (["E"], ["W"])
    assert east_digest != west_digest


def test_column_in_both_the_file_and_its_directory_must_agree():
    text = "event_time,Lane\n2027-01-05,E\n"
    assert read_lanes("lane=E/a", text) == read_lanes("moved/a", text)
    with pytest.raises(DraftmarkError, match="--no-partitions"):
        read_lanes("lane=W/a", text)


@pytest.mark.parametrize("pattern", ["table/**/*.parquet", "table/*", "table/day=1", "*/day=1/a.parquet"])
@pytest.mark.parametrize("log_name", ["_delta_log", ".hoodie"])
def test_part_of_a_table_with_a_log_is_refused(pattern, log_name):
    write_file(f"table/{log_name}/0.json")
    write_file("table/day=1/a.parquet")
    with pytest.raises(DraftmarkError, match="deleted rows"):
        list_files(pattern)


def test_glob_that_the_shell_expanded_is_refused_in_a_table_with_a_log():
    write_file("table/_delta_log/0.json")
    names = [str(write_file(f"table/{name}.csv")) for name in "ab"]
    assert list(open_files(names[:1], Notation(), True, ExitStack())) == names[:1]
    with pytest.raises(DraftmarkError, match="deleted rows"):
        open_files(names, Notation(), True, ExitStack())


@pytest.mark.parametrize("notation", [Notation(empty_rows="skip"), Notation(header_line=2)])
def test_option_that_skips_csv_rows_needs_a_csv_file(notation):
    names = [str(write_file("a.json", "{}")), str(write_file("b.csv"))]
    assert list(open_files(names, notation, True, ExitStack())) == names
    with pytest.raises(DraftmarkError, match="no file is CSV"):
        open_files(names[:1], notation, True, ExitStack())


def test_hidden_names_with_an_equals_sign_and_empty_archives_are_ignored():
    path = write_file("data/day=1.csv")
    ignored = [write_file(f"data/{name}") for name in (".day=1.csv.Ab12", ".day=2/a.csv", "_day=1.csv", "empty.gz")]
    ignored[-1].write_bytes(gzip.compress(b""))
    assert list_files("data") == ([path], ignored)


def test_link_repeats_no_file_and_needs_its_target(capsys):
    write_file("data/run=7/a.csv")
    Path("data/latest").symlink_to("run=7")
    Path("data/loop").symlink_to(".")
    Path("data/run=8").mkdir()
    Path("data/run=8/a.csv").symlink_to("../run=7/a.csv")
    assert list(open_files(["data"], Notation(), True, ExitStack())) == ["data/run=7/a.csv", "data/run=8/a.csv"]
    assert "data/latest/a.csv: skipped" in capsys.readouterr().out
    Path("data/december.csv").symlink_to("missing.csv")
    with pytest.raises(DraftmarkError, match=r"december\.csv is a link"):
        list_files("data")


@pytest.mark.parametrize("target_name", ["data/day=2", "store"])
def test_directory_links_with_other_partition_values_are_refused(target_name):
    write_file(f"{target_name}/a.csv")
    Path("data").mkdir(exist_ok=True)
    for link in (Path("data/day=2"), Path("data/day=3")):
        if not link.exists():
            link.symlink_to(f"../{target_name}")
    with pytest.raises(DraftmarkError, match=r"day=3/a\.csv is data/day=2/a\.csv .* other partition values"):
        open_files(["data"], Notation(), True, ExitStack())
    assert len(open_files(["data"], Notation(), False, ExitStack())) == 1
    assert len(open_files(["data"], Notation(excluded_names=frozenset(["day"])), True, ExitStack())) == 1
    assert list(open_files(["data/day=3"], Notation(), True, ExitStack())) == ["data/day=3/a.csv"]


@pytest.mark.parametrize("temporary_name", ["out/_temporary", "out/_temporary/0/a.csv"])
def test_glob_that_the_shell_expanded_skips_uncommitted_and_empty_files(capsys, temporary_name):
    temporary_path = write_file("out/_temporary/0/a.csv")
    names = [str(write_file("out/a.csv")), str(write_file("out/_b.csv")), str(write_file("out/empty.csv", ""))]
    assert list(open_files([*names, temporary_name], Notation(), True, ExitStack())) == names[:2]
    assert f"out/empty.csv, {temporary_path}" in capsys.readouterr().out
    with pytest.raises(DraftmarkError, match="no data file"):  # The glob of a failed job has no other match.
        open_files([temporary_name], Notation(), True, ExitStack())


@pytest.mark.parametrize("name", ["latest/a.csv", "latest.csv"])
def test_path_through_a_link_has_the_partition_values_of_its_target(name):
    text = "event_time\n2027-01-05\n"
    expected = read_lanes("lane=E/a.csv", text)
    Path("latest").symlink_to("lane=E")
    Path("latest.csv").symlink_to("lane=E/a.csv")
    assert read_lanes(name, text) == expected
    assert list(open_files([name, "lane=E"], Notation(), True, ExitStack())) == ["lane=E/a.csv"]
