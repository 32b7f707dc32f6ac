import pkgutil

import msgspec
import numba
import numpy as np
import pytest

from draftmark.cluster import kernel_signatures
from draftmark.cluster.kernel_signatures import Signature, SignatureTable, read_signatures, record_signatures
from draftmark.cluster.kernels import compile_all_kernels, compile_signature
from draftmark.model.estimation.rounds import run_rounds


def test_recorded_signatures_include_those_of_the_warmup(tmp_path, monkeypatch):
    monkeypatch.setattr(kernel_signatures, "SIGNATURES_FILE", tmp_path / "signatures.json")
    compile_all_kernels()
    record_signatures()
    table = read_signatures()
    decoded = {(pkgutil.resolve_name(item.kernel_name), table.decode_arguments(item)) for item in table.signatures}
    assert (run_rounds, run_rounds.signatures[0]) in decoded


@pytest.mark.parametrize("is_aligned", [False, True])
def test_nested_record_type_survives_serialization(is_aligned):
    inner_dtype = np.dtype([("flag", np.uint8), ("edges", np.int64, 4)], align=is_aligned)
    dtype = np.dtype([("kind", np.uint8), ("parts", inner_dtype)], align=is_aligned)
    argument_types = (numba.typeof(np.zeros(1, dtype)),)
    table = SignatureTable()
    table.add_signature("module:kernel", argument_types)
    decoded_table = msgspec.json.decode(msgspec.json.encode(table), type=SignatureTable)
    assert decoded_table.decode_arguments(decoded_table.signatures[0]) == argument_types


@pytest.mark.parametrize(
    ("kernel_name", "type_entry"),
    [
        ("removed_kernel", ["scalar", "int64"]),
        ("bound_cells", ["scalar", "int64"]),
        ("bound_cells", ["scalar", "unknown"]),
        ("bound_cells", ["named_tuple", "draftmark.model.estimation.cell_state:Predictor", {}]),
    ],
)
def test_outdated_signature_is_skipped(kernel_name, type_entry):
    signature = Signature(f"draftmark.model.estimation.intervals:{kernel_name}", [0])
    assert not compile_signature(SignatureTable([type_entry]), signature)
