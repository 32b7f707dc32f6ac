"""The columns whose values are common to the keys of one group, and so make those keys err together."""

import numpy as np

from draftmark.model.query.conjunctions import Restriction
from draftmark.model.window_model import WindowModel


def weigh_shared_families(restriction: Restriction[WindowModel], family: int) -> np.ndarray:
    """Return [family]: the share of the variance between its keys that remains in a group of the keys of `family`.

    It is 1 for a grouped column, and falls with the number and the row share of the values that a filter accepts.
    The result is empty if each group has one key.
    """
    model = restriction.model
    table, weights = model.key_tables[family], np.zeros(len(model.key_tables))
    if table.key_codes.keys() <= restriction.positions.keys():
        return weights[:0]
    for name in table.attributes:
        if (own_family := model.column_families.get(name)) == family:
            continue
        if name in restriction.positions:
            weights[own_family or family] += 1
        elif name in restriction.codes and own_family:
            own_table = model.key_tables[own_family]
            row_counts = own_table.row_counts.take(restriction.select_keys(own_table)[0]).astype(np.float64)
            total = row_counts.sum() + 1e-9
            weights[own_family] += row_counts @ row_counts / total**2 * max(1 - total / model.row_count, 0)
        elif name in restriction.codes:
            weights[family] += 1 / len(restriction.codes[name])
    return weights
