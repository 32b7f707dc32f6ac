"""What a merger keeps of a window, so that it can add later rows without reading the earlier ones again."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from draftmark.model.container import pack_arrays, unpack_arrays
from draftmark.model.training.blocks import DENSITY_FAMILY, Block, BlockId
from draftmark.model.training.density_sums import DensitySums
from draftmark.model.training.plan import Plan
from draftmark.model.training.reports import Report
from draftmark.model.training.sizing import WindowLimits
from draftmark.model.training.summaries import Summary
from draftmark.model.training.tier_sums import TierSums
from draftmark.schema import TableSchema

ContentWriter = Callable[[bytes], Callable[[], bytearray]]  # Stores its argument, and returns a function that reads it.


@dataclass(frozen=True)
class Origin:
    """The training that learned a window's structure."""

    schema: TableSchema
    limits: WindowLimits
    row_count: int
    sample_size: int
    grid_bytes: float
    component_bucket_count: int
    bin_shares: np.ndarray  # [column, top bin]: that later rows are expected to have.


@dataclass(frozen=True)
class WindowState:
    origin: Origin
    summary: Summary  # Its sample is in random order, and has no outliers.
    plan: Plan
    time_doublings: float = 0.0  # How often rows outside the time range have doubled the window since `origin`.


def keep_in_memory(content: bytes) -> Callable[[], bytearray]:
    return lambda: bytearray(content)


class Checkpoint:
    """The sums are kept in full precision: adding to the model's float16 grids would accumulate rounding errors."""

    def __init__(
        self, state: WindowState, totals: Report, blocks: dict[BlockId, Block], write_content: ContentWriter
    ) -> None:
        self._read_state, self._read_totals = write_content(pack_arrays(state)), write_content(pack_arrays(totals))
        self._block_readers = {block_id: write_content(pack_arrays(block)) for block_id, block in blocks.items()}

    def read_state(self) -> WindowState:
        return unpack_arrays(self._read_state(), WindowState, is_writable=True)[0]

    def read_totals(self) -> Report:
        return unpack_arrays(self._read_totals(), Report, is_writable=True)[0]

    def read_block(self, block_id: BlockId) -> Block:
        block_type = DensitySums if block_id[0] == DENSITY_FAMILY else TierSums
        return unpack_arrays(self._block_readers[block_id](), block_type, is_writable=True)[0]
