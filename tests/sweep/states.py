"""Takes a random table through the states of its models, with the product's fitting."""

import numpy as np
import pyarrow as pa

from draftmark.bench.accuracy import SmallTable
from draftmark.bench.offline_models import DEFAULT_SETTINGS
from draftmark.model.estimation.model_set import ModelSet
from tests.model.local_table import LocalTable, create_rows
from tests.model.model_sets import fit_parts

MANY_HOST_DELTA_ROW_COUNT = 420_000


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
    def __init__(self, table, host_count):
        self._table, self._host_count = table, host_count
        self._batch_row_count = table.random.choice([20_000, 40_000, 70_000])
        self._rows = table.schema.to_arrow().empty_table()
        self._lookup_tables = ()

    def _insert_rows(self, row_count):
        """Return the range of the new rows."""
        start, batch = len(self._rows), self._table.generate_batch(row_count)
        self._rows = pa.concat_tables([self._rows, batch], promote_options="default").combine_chunks()
        return range(start, len(self._rows))

    def _train_segments(self, *segments):
        """`segments` are (kind, range of rows). The first one that is not settled decides the plan."""
        parts = [(kind, self._rows[rows.start : rows.stop]) for kind, rows in segments]
        return fit_parts(self._table.schema, parts, self._host_count).models

    def _train_ranges(self, kind, *ranges):
        """Each of `ranges` has its own plan."""
        return [model for rows in ranges for model in self._train_segments((kind, rows))]

    def _build_view(self, models):
        schema, row_count = self._table.schema, sum(model.row_count for model in models)
        return LocalTable(schema, self._rows[:row_count], ModelSet(schema, models), self._lookup_tables)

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
        yield "streaming", self._build_view(self._train_segments(("window", first), ("delta", second)))
        third = self._insert_rows(self._batch_row_count)
        yield "windows", self._build_view(self._train_segments(*(("window", rows) for rows in (first, second, third))))
        models = self._train_segments(("window", first[:2000]), ("window", first[2000:]))
        models += self._train_segments(("window", second), ("window", third[:-5000]), ("delta", third[-5000:]))
        yield "two plans", self._build_view(models)
        models = self._train_ranges("settled", range(len(self._rows)))
        yield "settled", self._build_view(models)

        table.add_column("text")
        table.add_column(random.choice(["boolean", "integer", "numeric", "float", "timestamp", "date"]))
        has_many_hosts = self._host_count > DEFAULT_SETTINGS.max_full_host_count
        for row_count in random.choice([3, 2000]), MANY_HOST_DELTA_ROW_COUNT if has_many_hosts else 15_000:
            models = models + self._train_ranges("delta", self._insert_rows(row_count))
            yield f"altered, {row_count} new rows", self._build_view(models)

        # A change of group columns trains the rows again.
        table.choose_group_columns()
        self._rows = self._rows.take(np.r_[: second.stop // 3, second.stop : min(len(self._rows), 3 * second.stop)])
        yield "retrained", self._build_view(self._train_ranges("window", range(len(self._rows))))


def iterate_states(table, host_count):
    return TableHistory(table, host_count).iterate_states()
