import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.scan.predicates import match_rows
from draftmark.sql.aggregation import And, RangeCondition, TextCondition
from draftmark.sql.arrays import filter_table
from draftmark.storage import block_reader, row_blocks
from draftmark.storage.block_reader import read_blocks
from draftmark.storage.row_blocks import decode_blocks, encode_blocks
from draftmark.storage.shard_state import TickBlock
from tests.store.helpers import SCHEMA, generate_rows, normalize_rows

NAMES = [column.name for column in SCHEMA.columns]
BLOCK_ROW_COUNT = 10


def create_blocks(rows):
    bounds = np.arange(0, len(rows) + 1, BLOCK_ROW_COUNT)
    encoded = encode_blocks(rows, np.arange(len(rows), dtype=np.uint32), bounds)
    return [TickBlock(1, BLOCK_ROW_COUNT, columns) for columns in encoded]


@pytest.mark.parametrize("max_row_count", [25, 1000])
def test_pruning_keeps_the_rows_that_match(monkeypatch, max_row_count):
    monkeypatch.setattr(block_reader, "MAX_CHUNK_ROW_COUNT", max_row_count)
    random = np.random.default_rng(38)
    times = (random.permutation(12) * 3).repeat(BLOCK_ROW_COUNT) + random.integers(-3, 3, 120)
    is_null = np.isin(np.arange(120), [15, *range(70, 80)])
    rows = generate_rows(0, 120, 3).set_column(0, "event_time", pa.array(times, pa.timestamp("us"), mask=is_null))
    blocks = create_blocks(rows)
    blocks[3] = msgspec.structs.replace(blocks[3], row_count=4, new_pieces=[(6, False), (4, True)])
    stored_rows = decode_blocks(SCHEMA, blocks, NAMES)
    for _ in range(200):
        edges = sorted(random.choice(np.arange(-5, 40), 4, replace=False).tolist())
        ranges = [((None, edges[1]),), ((edges[1], None),), (edges[::3],), (edges[:2], edges[2:])][random.integers(4)]
        conjuncts = RangeCondition("event_time", ranges, random.random() < 0.3), TextCondition("lane", "<", ("lane-2",))
        predicate = And(conjuncts[: random.integers(1, 3)])
        expected = normalize_rows([filter_table(stored_rows, match_rows(predicate, stored_rows))])
        assert normalize_rows(read_blocks(SCHEMA, blocks, NAMES, predicate, [])) == expected


def test_a_later_read_decodes_only_the_blocks_that_it_needs(monkeypatch):
    blocks = create_blocks(generate_rows(0, 100))
    predicate = RangeCondition("event_time", ((25_000, 50_000),))
    list(read_blocks(SCHEMA, blocks, [], predicate, []))
    decoded_counts, decode_column = [], row_blocks.decode_column

    def record_decoding(data, row_count, is_text):
        decoded_counts.append(row_count)
        return decode_column(data, row_count, is_text)

    monkeypatch.setattr(row_blocks, "decode_column", record_decoding)
    (rows,) = read_blocks(SCHEMA, blocks, ["row_id"], predicate, [])
    assert rows["row_id"].to_pylist() == list(range(25, 50))
    assert decoded_counts == [BLOCK_ROW_COUNT, 3 * BLOCK_ROW_COUNT]  # The times of one block, and row_id of three.
