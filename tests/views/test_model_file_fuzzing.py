"""Mutated model files. Kernels index the arrays unchecked, so the checksum must stop every mutation before them."""

import random

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.container import unpack_arrays
from draftmark.model.delta import build_delta, merge_deltas
from draftmark.model.leaf_model import LeafHeader
from draftmark.model.point_model import PointHeader
from draftmark.storage.model_files import ModelFileStore, compute_digest
from tests.model.model_helpers import SCHEMA, generate_rows, train_file


@pytest.fixture(scope="module", params=["leaves", "points"])
def model_file(request):
    rows = generate_rows(1, 5000)
    if request.param == "leaves":
        return train_file(SCHEMA, rows)
    return merge_deltas(SCHEMA, [build_delta(SCHEMA, [rows], 0.1, 1)])


def mutate_file(generator, content, end_offset):
    """Replace, insert or delete up to 8 bytes before `end_offset`."""
    offset = generator.randrange(end_offset)
    replacement = generator.randbytes(generator.randint(0, 8))
    removed_count = generator.choice([len(replacement), generator.randint(0, 8)])
    return content[:offset] + replacement + content[offset + removed_count :]


def test_mutated_index_is_parsed_or_refused_as_corrupt(model_file):
    generator = random.Random(1)
    index_end = 16 + int.from_bytes(model_file[8:16], "little")
    error_codes = []
    for _ in range(5000):
        mutated = mutate_file(generator, model_file, index_end)
        try:
            _, arrays = unpack_arrays(mutated, LeafHeader | PointHeader)
        except DraftmarkError as error:
            error_codes.append(error.code)
        else:
            assert sum(array.nbytes for array in arrays.values()) <= len(mutated)
    assert set(error_codes) == {ErrorCode.CORRUPT_DATA}


def test_store_returns_no_mutated_file(model_file, tmp_path):
    generator = random.Random(2)
    store, digest = ModelFileStore(tmp_path, is_durable=False), compute_digest(model_file)
    for _ in range(300):
        mutated = mutate_file(generator, model_file, len(model_file))
        store.write_file(digest, mutated)
        assert store.map_file(digest) == (model_file if mutated == model_file else None)
