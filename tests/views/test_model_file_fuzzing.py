"""Mutated model files. Kernels index the arrays unchecked, so the checksum must stop every mutation before them."""

import random
from itertools import chain

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.container import unpack_arrays
from draftmark.model.delta import build_delta, merge_deltas
from draftmark.model.point_model import PointHeader
from draftmark.model.window_model import WindowHeader
from draftmark.storage.model_files import ModelFileStore, compute_digest
from tests.model.model_helpers import SCHEMA, generate_rows, train_file


@pytest.fixture(scope="module", params=["mixture", "points"])
def model_file(request):
    rows = generate_rows(1, 5000)
    if request.param == "mixture":
        return train_file(SCHEMA, rows)
    return merge_deltas(SCHEMA, [build_delta(SCHEMA, [rows], 0.1, 1)])


def mutate_file(generator, content, end_offset):
    """Replace, insert or delete up to 8 bytes before `end_offset`."""
    offset = generator.randrange(end_offset)
    replacement = generator.randbytes(generator.randint(0, 8))
    removed_count = generator.choice([len(replacement), generator.randint(0, 8)])
    return content[:offset] + replacement + content[offset + removed_count :]


def test_mutated_index_and_wrong_length_are_refused_as_corrupt(model_file):
    generator = random.Random(1)
    index_end = 24 + int.from_bytes(model_file[8:16], "little")
    mutations = (mutate_file(generator, model_file, index_end) for _ in range(2000))
    for mutated in chain([b"", model_file[:index_end], model_file[:-1], model_file + b"\0"], mutations):
        if mutated[:index_end] != model_file[:index_end] or len(mutated) != len(model_file):
            with pytest.raises(DraftmarkError) as error:
                unpack_arrays(mutated, WindowHeader | PointHeader)
            assert error.value.code is ErrorCode.CORRUPT_DATA


def test_store_returns_no_mutated_file(model_file, tmp_path):
    generator = random.Random(2)
    store, digest = ModelFileStore(tmp_path, is_durable=False), compute_digest(model_file)
    for _ in range(300):
        mutated = mutate_file(generator, model_file, len(model_file))
        store.write_file(digest, mutated)
        assert store.map_file(digest) == (model_file if mutated == model_file else None)
