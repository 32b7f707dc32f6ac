"""Mutated model files. Kernels index the arrays unchecked, so the checksum must stop every mutation before them."""

import random
from itertools import chain

import numpy as np
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.fitting.messages import decode_plan, encode_plan
from draftmark.model.fitting.reports import create_initial_plan
from draftmark.storage.model_files import ModelFileStore, compute_digest
from tests.model.fitting_tables import create_table, draw_columns
from tests.model.test_job_steps import FINE_SETTINGS, build_file, build_plan


@pytest.fixture(scope="module", params=["window", "self-contained delta", "plan"])
def model_file(request):
    """Return the content, its decoder, and the number of its first bytes that the decoder verifies."""
    schema, rows = create_table(draw_columns(np.random.default_rng(1), 5000))
    if request.param == "plan":
        content = encode_plan(build_plan(schema, [rows]))
        return content, decode_plan, 24 + int.from_bytes(content[8:16], "little")
    is_delta = request.param != "window"
    shared = create_initial_plan(schema, FINE_SETTINGS) if is_delta else build_plan(schema, [rows])
    file = build_file(schema, shared, is_delta, [rows])
    return file.content, lambda content: file._replace(content=content).decode_synopsis(), len(file.content)


def mutate_file(generator, content, end_offset):
    """Replace, insert or delete up to 8 bytes before `end_offset`."""
    offset = generator.randrange(end_offset)
    replacement = generator.randbytes(generator.randint(0, 8))
    removed_count = generator.choice([len(replacement), generator.randint(0, 8)])
    return content[:offset] + replacement + content[offset + removed_count :]


def test_mutated_content_and_wrong_length_are_refused_as_corrupt(model_file):
    (content, decode_content, verified_end), generator = model_file, random.Random(1)
    mutations = (mutate_file(generator, content, generator.choice([32, verified_end])) for _ in range(4000))
    for mutated in chain([b"", content[: verified_end - 1], content[:-1], content + b"\0"], mutations):
        if mutated[:verified_end] != content[:verified_end] or len(mutated) != len(content):
            with pytest.raises(DraftmarkError) as error:
                decode_content(mutated)
            assert error.value.code is ErrorCode.CORRUPT_DATA


def test_store_returns_no_mutated_file(model_file, tmp_path):
    generator, model_file = random.Random(2), model_file[0]
    store, digest = ModelFileStore(tmp_path, is_durable=False), compute_digest(model_file)
    for _ in range(300):
        mutated = mutate_file(generator, model_file, len(model_file))
        store.write_file(digest, mutated)
        assert store.map_file(digest) == (model_file if mutated == model_file else None)
