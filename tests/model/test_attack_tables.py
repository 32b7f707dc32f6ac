"""Intervals cover on the attack tables, settled and streaming."""

from functools import partial

import pytest

from draftmark.bench.attack_tables import ATTACK_TABLES
from draftmark.bench.datasets import GENERATORS, DatasetSpec
from draftmark.bench.offline_models import ModelState
from draftmark.bench.suite_job import SuiteJob, SuiteSettings, score_offline
from draftmark.bench.summary import summarize_cells
from tests.model.realistic_tables import REALISTIC_TABLES
from tests.model.redraws import FIRST_DRAW, assert_summaries_cover


@pytest.mark.parametrize("table_name", ATTACK_TABLES | REALISTIC_TABLES)
def test_intervals_cover_on_attack_tables(table_name, monkeypatch, tmp_path):
    table = (ATTACK_TABLES | REALISTIC_TABLES)[table_name]
    monkeypatch.setitem(GENERATORS, table_name, partial(table.create_generator, table_name))

    def summarize_draw(draw):
        states = tuple(ModelState(name, sample_seed=FIRST_DRAW + draw) for name in ("streaming", "settled"))
        job = SuiteJob(
            DatasetSpec(table_name, 4, 200_000),
            SuiteSettings(states, ("stress", "own"), query_count=25, truth_cache=tmp_path),
        )
        return [summarize_cells(result.cells)[0] for _, result, _ in score_offline(job)]

    assert_summaries_cover(summarize_draw)
