"""Takes a random table through the states of its models, with the product's training on simulated hosts."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from draftmark.bench.accuracy import SmallTable
from draftmark.bench.generator import RowGenerator
from draftmark.bench.offline_models import ModelInput, ModelState, build_estimator, split_rows
from draftmark.bench.placement import ShardedRows
from draftmark.controller.model_budget import compute_extended_bytes
from draftmark.model.delta import MAX_FULL_HOST_COUNT
from draftmark.model.model_set import ModelSet
from tests.model.local_table import LocalTable, create_rows

COMPACT_DELTA_ROW_COUNT = 420_000  # On many hosts, such a delta has no sums by key.


class StoredRows(RowGenerator):
    def __init__(self, seed, schema, rows):
        self.seed, self.schema, self.total_row_count, self._rows = seed, schema, len(rows), rows

    def generate_rows(self, row_indices):
        return self._rows.take(row_indices)


def build_lookup_table(random, column, values):
    """Return a table of some of the distinct `values` of `column`."""
    codes = values.cast(getattr(values.type, "value_type", values.type)).drop_null().unique()
    codes = codes.filter([random.random() < 0.8 for _ in codes] or pa.array([], pa.bool_()))
    return SmallTable(
        *create_rows(
            f"CREATE TABLE by_{column.name} (code {column.type_name}, label TEXT, rate NUMERIC(6, 2))",
            codes,
            pa.array(random.choices(["x", "y", None], k=len(codes)), pa.string()),
            pa.array(random.choices([0, 100, 225, 5000, -300, None], k=len(codes)), pa.int64()),
        )
    )


class TableHistory:
    def __init__(self, table, host_count, pool):
        self._table, self._host_count, self._pool = table, host_count, pool
        self._batch_row_count = table.random.choice([20_000, 40_000, 70_000])
        self._rows = table.schema.to_arrow().empty_table()
        self._lookup_tables = ()

    def _insert_rows(self, row_count):
        """Return the range of the new rows."""
        start, batch = len(self._rows), self._table.generate_batch(row_count)
        self._rows = pa.concat_tables([self._rows, batch], promote_options="default").combine_chunks()
        return range(start, len(self._rows))

    def _get_generator(self):
        return StoredRows(self._table.seed, self._table.schema, self._rows)

    def _describe_input(self, kind, rows, **options):
        return ModelInput(kind, ShardedRows(self._get_generator(), rows, self._host_count, self._pool), **options)

    def _train_models(self, inputs):
        return build_estimator(self._get_generator(), inputs, self._pool)[0].models

    def _train_ranges(self, kind, *ranges):
        return self._train_models([self._describe_input(kind, rows) for rows in ranges])

    def _build_view(self, models):
        schema, row_count = self._table.schema, sum(model.row_count for model in models)
        return LocalTable(schema, self._rows[:row_count], ModelSet(schema, models), self._lookup_tables)

    def _extend_window(self, first, *others):
        max_bytes = compute_extended_bytes(self._table.schema, len(first), others[-1].stop)
        inputs = [
            self._describe_input("background", rows, max_extended_bytes=max_bytes, is_base=True) for rows in others
        ]
        return self._train_models([self._describe_input("background", first, is_base=True), *inputs])

    def iterate_states(self):
        """Yield the name and the LocalTable of each state."""
        table, random = self._table, self._table.random
        first = self._insert_rows(self._batch_row_count)
        keys = [column for column in table.columns if column.is_category or column.shape == "identifier"]
        keys = random.sample(keys, min(len(keys), 2))
        self._lookup_tables = tuple(build_lookup_table(random, key, self._rows[key.name][:2000]) for key in keys)
        yield "points", self._build_view(self._train_ranges("delta", first[:3000], first[3000:8000]))
        yield "deltas", self._build_view(self._train_ranges("delta", first[:100], first[100:]))
        second = self._insert_rows(self._batch_row_count // 2)
        yield (
            "streaming",
            self._build_view(self._train_ranges("background", first) + self._train_ranges("delta", second)),
        )
        yield "extended", self._build_view(self._extend_window(first, second, self._insert_rows(self._batch_row_count)))
        schedule = ModelState("scheduled", self._host_count, tick_row_count=len(self._rows) // 19)
        yield "scheduled", self._build_view(self._train_models(split_rows(self._get_generator(), schedule, self._pool)))
        models = self._train_ranges("settled", range(len(self._rows)))
        yield "settled", self._build_view(models)

        table.add_column("text")
        table.add_column(random.choice(["boolean", "integer", "numeric", "float", "timestamp", "date"]))
        has_many_hosts = self._host_count > MAX_FULL_HOST_COUNT
        for row_count in random.choice([3, 2000]), COMPACT_DELTA_ROW_COUNT if has_many_hosts else 15_000:
            models = models + self._train_ranges("delta", self._insert_rows(row_count))
            yield f"altered, {row_count} new rows", self._build_view(models)

        # DELETE, a change of group columns and coarsening all train the remaining rows again.
        table.choose_group_columns()
        self._rows = self._rows.take(np.r_[: second.stop // 3, second.stop : min(len(self._rows), 3 * second.stop)])
        yield "retrained", self._build_view(self._train_ranges("background", range(len(self._rows))))


def iterate_states(table, host_count):
    with ThreadPoolExecutor(1) as pool:  # More threads would add the hosts' reports in a varying order.
        yield from TableHistory(table, host_count, pool).iterate_states()
