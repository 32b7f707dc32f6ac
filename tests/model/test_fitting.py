"""The fitting kernels against direct NumPy sums, and their independence of how rows are stored."""

import numpy as np
import pyarrow as pa

from draftmark.model import batches
from draftmark.model.container import decompress_message
from draftmark.model.keys import encode_tuples
from draftmark.model.leaf_training.layout import decode_layout
from draftmark.model.leaf_training.merger import WindowMerger
from draftmark.model.leaf_training.piece_codec import PieceHeader, add_table_slice, encode_tables
from draftmark.model.leaf_training.pieces import Pieces
from draftmark.model.leaf_training.shard_fit import fit_piece, sketch_rows
from draftmark.model.tiers import BINS, PAIR, TRIPLE
from tests.model.model_helpers import SCHEMA, generate_rows


def plan_layout(rows):
    merger = WindowMerger(SCHEMA, is_settled=True)
    merger.add_sketch(0, sketch_rows(SCHEMA, [rows]))
    merger.plan_layout()
    return merger.get_layout(0)


def decode_tables(layout, arrays=None):
    total_starts, table_starts = map(layout.compute_key_starts, ("piece_total_count", "piece_table_count"))
    tables = np.zeros(table_starts[-1], np.float32)
    pieces = Pieces(layout.key_tiers, total_starts, layout.grids, total_starts, np.zeros(0), table_starts, tables)
    if arrays:
        for index in range(len(arrays["slice_bounds"]) - 1):
            add_table_slice(layout.tiers, pieces, np.arange(len(layout.key_tiers), dtype=np.int32), arrays, index)
    return pieces


def fit_arrays(layout_message, rows):
    arrays = decompress_message(fit_piece(SCHEMA, layout_message, [rows]), PieceHeader)[1]
    return arrays["totals"], decode_tables(decode_layout(SCHEMA, layout_message), arrays).tables


def test_whole_table_counts_match_numpy():
    rows = generate_rows(1, 150_000)
    message = plan_layout(rows)
    layout, (_, tables) = decode_layout(SCHEMA, message), fit_arrays(message, rows)
    tiers, tier = layout.tiers, layout.key_tiers[0]
    offsets, knots = tiers.offsets[tier], layout.grids[: tiers.offsets[tier]["edges"]].view(np.float64)
    row_bins = {}
    for feature, name in ((1, "pieces"), (2, "weight"), (3, "margin")):
        values = rows[name].cast(pa.float64()).fill_null(-np.inf).to_numpy()
        own_knots = knots[slice(*tiers.knot_starts[tier, feature : feature + 2])]
        row_bins[feature] = np.searchsorted(own_knots[1:-1], values, "right")
        first, last = tiers.cell_starts[tier, BINS, feature : feature + 2] * tiers.weight_count
        assert (
            tables[first : last : tiers.weight_count] == np.bincount(row_bins[feature], None, len(own_knots) - 1)
        ).all()
    for partition, name, features in ((PAIR, "pair", (2, 3)), (TRIPLE, "triple", (1, 2, 3))):
        cells, cell_count = 0, 1
        for feature in features:
            side = np.diff(tiers.cell_starts[tier, partition])[feature]
            edges = layout.grids[offsets["edges"] + tiers.edge_starts[tier, partition, feature] :][1:side]
            cells, cell_count = cells * side + np.searchsorted(edges, row_bins[feature], "right"), cell_count * side
        shape = (1 << offsets[f"{name}_level"], getattr(tiers, f"{name}_starts")[tier, -1], offsets[f"{name}_weights"])
        section = tables[offsets[f"piece_{name}s"] :][: np.prod(shape)].reshape(shape)
        np.testing.assert_allclose(section[:, -cell_count:, 0].sum(0), np.bincount(cells, None, cell_count), rtol=0.004)


def test_piece_ignores_batch_size_offsets_and_values_under_nulls(monkeypatch):
    rows = generate_rows(2, 60_000)
    message = plan_layout(rows)
    expected_totals, expected_tables = fit_arrays(message, rows)
    padded = pa.concat_tables([rows.slice(0, 3), rows]).combine_chunks()
    margins = padded["margin"].to_numpy()
    buffers = [padded["margin"].chunk(0).buffers()[0], pa.py_buffer(margins)]
    assert np.isnan(margins).any()
    padded = padded.set_column(6, "margin", pa.Array.from_buffers(pa.float64(), len(margins), buffers))
    monkeypatch.setattr(batches, "BATCH_VALUE_COUNT", 50_000)
    totals, tables = fit_arrays(message, padded.slice(3))
    np.testing.assert_allclose(totals, expected_totals, rtol=1e-11)
    layout = decode_layout(SCHEMA, message)
    for start, tier in zip(layout.compute_key_starts("piece_table_count"), layout.key_tiers, strict=False):
        offsets = layout.tiers.offsets[tier]
        tests = slice(start + offsets["piece_bin_tests"], start + offsets["piece_probes"])
        tables[tests] = expected_tables[tests]  # Ties are counted between consecutive rows of one batch.
    np.testing.assert_allclose(tables, expected_tables, rtol=0.008)


def test_codec_keeps_zeros_and_extreme_ratios():
    layout = decode_layout(SCHEMA, plan_layout(generate_rows(3, 20_000)))
    pieces, random = decode_tables(layout), np.random.default_rng(3)
    pieces.tables[:] = 10 ** random.uniform(-30, 30, len(pieces.tables))
    weight_count, offsets = layout.tiers.weight_count, layout.tiers.offsets[layout.key_tiers[0]]
    pieces.tables[weight_count : 2 * weight_count] = pieces.tables[
        3 : offsets["piece_bin_tests"] : 2 * weight_count
    ] = 0
    decoded = decode_tables(layout, encode_tables(layout.tiers, pieces)).tables
    np.testing.assert_array_equal(decoded[: offsets["piece_windows"]], pieces.tables[: offsets["piece_windows"]])
    np.testing.assert_allclose(decoded, pieces.tables, rtol=2**-8)


def test_tuples_survive_growth_of_the_hash_table():
    codes = np.random.default_rng(4).integers(-1, 40, (3, 100_000), np.int32)
    tuples, indices = encode_tuples(list(codes))
    assert (tuples[:, indices] == codes).all()
    assert tuples.shape == np.unique(codes, axis=1).shape
