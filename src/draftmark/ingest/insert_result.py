"""The acknowledgement of an insert, which gateways send and clients read."""

import msgspec


class InsertResult(msgspec.Struct, frozen=True):
    row_count: int
    first_watermark: str
    watermark: str
