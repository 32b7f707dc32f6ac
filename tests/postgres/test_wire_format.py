"""The codec by itself, and message sequences that the tested drivers do not send."""

import random
import socket
import struct
from contextlib import suppress
from datetime import UTC

import numpy as np
import pyarrow as pa
import pytest

from draftmark.protocols.postgres import commands, frontend
from draftmark.protocols.postgres.backend import encode_message
from draftmark.protocols.postgres.data_rows import RowEncoder, describe_field
from draftmark.protocols.postgres.errors import PostgresError
from draftmark.protocols.postgres.parameters import format_parameters
from draftmark.protocols.postgres.session import SESSION_LIMIT
from draftmark.protocols.postgres.statements import split_statements
from draftmark.protocols.postgres.types import ELEMENT_OIDS, TYPES

SYNC = encode_message(b"S")
QUERY = b"SELECT count(*) FROM shipments"


def encode_parse(sql, name=b""):
    return encode_message(b"P", name + b"\0" + sql + b"\0\0\0")


def encode_bind(*values, name=b""):
    fields = b"".join(len(value).to_bytes(4) + value for value in values)
    return encode_message(b"B", b"\0" + name + b"\0\0\0" + len(values).to_bytes(2) + fields + b"\0\0")


def encode_execute(max_row_count=0):
    return encode_message(b"E", b"\0" + max_row_count.to_bytes(4))


@pytest.fixture
def exchange(connection):
    """Send raw bytes on an authenticated connection, and return the messages up to ReadyForQuery or the close."""
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
        client.settimeout(30)
        with client.makefile("rb") as stream:

            def exchange_messages(data):
                client.sendall(data)
                messages = []
                while (not messages or messages[-1][0] != b"Z") and (header := stream.read(5)):
                    messages.append((header[:1], stream.read(int.from_bytes(header[1:]) - 4)))
                return messages

            yield exchange_messages


def join_types(messages):
    return b"".join(message_type for message_type, _ in messages)


def test_portal_is_suspended_and_resumed(fake_gateway, exchange):
    messages = exchange(encode_parse(QUERY) + encode_bind() + encode_execute(1) * 3 + SYNC)
    assert join_types(messages) == b"12DsDCCZ"
    assert len(fake_gateway.requests) == 1


def test_statement_description_infers_parameter_types(exchange):
    sql = QUERY + b" WHERE event_time > $1 AND lane = ANY($2) AND $3 < cost_usd LIMIT $4"
    messages = exchange(encode_parse(sql) + encode_message(b"D", b"S\0") + SYNC)
    assert join_types(messages) == b"1tTZ"
    assert struct.unpack(">H4I", messages[1][1]) == (4, 1114, 1009, 701, 20)


def test_rows_are_never_sent_under_an_outdated_description(exchange):
    exchange(encode_parse(QUERY, b"counts") + encode_message(b"D", b"Scounts\0") + SYNC)
    exchange(encode_message(b"Q", b"SET draftmark.answer_columns = off\0"))
    messages = exchange(encode_bind(name=b"counts") + encode_execute() + SYNC)
    assert join_types(messages) == b"2EZ"
    assert b"cached plan must not change result type" in messages[1][1]


def test_oversized_message_is_refused_from_its_header(exchange):
    [(message_type, body)] = exchange(b"Q" + (frontend.MAX_MESSAGE_BYTES + 1).to_bytes(4))
    assert message_type == b"E" and b"FATAL" in body and b"08P01" in body


def test_parameters_and_prepared_statements_count_against_the_gateway(exchange, monkeypatch):
    monkeypatch.setattr(SESSION_LIMIT, "capacity", SESSION_LIMIT.used + 3_000_000)
    text = b"x" * 900_000
    for name in (b"a", b"b"):
        assert join_types(exchange(encode_parse(b"SELECT $1, '%s'" % text, name) + SYNC)) == b"1Z"
    assert b"53000" in exchange(encode_bind(text * 2, name=b"a") + SYNC)[0][1]
    assert join_types(exchange(encode_message(b"C", b"Sb\0") + encode_bind(text, name=b"a") + SYNC)) == b"32Z"


def test_array_parameter_is_refused_once_its_literal_is_too_long():
    with pytest.raises(PostgresError, match="the parameters exceed"):
        format_parameters([b"{" + b"1," * 100_000 + b"1}"], [1185], [0])


def mutate_bytes(generator, data):
    data = bytearray(data)
    for _ in range(generator.randint(0, 3)):
        start = generator.randint(0, len(data))
        replacement = generator.choice([b"", b"\0", b"\xff\xff\xff\xff", b"$1", b"'", generator.randbytes(2)])
        data[start : start + generator.randint(0, 4)] = replacement
    return bytes(data)


SEED_MESSAGES = [
    encode_message(b"Q", b"SET draftmark.confidence = 0.99; BEGIN; SHOW ALL; /* a */ COMMIT\0"),
    encode_parse(QUERY + b" WHERE lane = $1"),
    encode_bind(b"CHI-DAL"),
    encode_message(b"D", b"P\0"),
    encode_message(b"D", b"S\0"),
    encode_execute(1),
    encode_message(b"C", b"Sname\0"),
]


def test_session_survives_mutated_messages(exchange):
    generator = random.Random(1)
    for _ in range(1_500):
        seeds = [seed for seed in SEED_MESSAGES[1:] if generator.random() < 0.8]
        data = b"".join(encode_message(seed[:1], mutate_bytes(generator, seed[5:])) for seed in seeds) + SYNC
        messages = exchange(data) + exchange(encode_message(b"Q", mutate_bytes(generator, SEED_MESSAGES[0][5:])))
        assert messages[-1][0] == b"Z"
        assert not any(message_type == b"E" and b"XX000" in body for message_type, body in messages), data


@pytest.mark.parametrize("seed", range(3))
def test_decoders_raise_only_protocol_errors(seed):
    generator = random.Random(seed)
    oids = [0, 9999, *TYPES, *ELEMENT_OIDS]
    values = [
        b"1.5",
        b'{1,"a\\"",NULL}',
        struct.pack(">iiiiiiq", 1, 0, 20, 1, 1, 8, 5),
        struct.pack(">HhHHH", 1, 0, 0, 0, 7),
    ]
    decoded_count = 0
    for _ in range(10_000):
        with suppress(PostgresError):
            decoder = frontend.FrontendDecoder()
            decoder.add_bytes(mutate_bytes(generator, b"".join(generator.sample(SEED_MESSAGES, 2))))
            while frame := decoder.take_frame(True, frontend.MAX_MESSAGE_BYTES):
                frontend.decode_request(*frame)
                decoded_count += 1
        with suppress(PostgresError):
            frontend.decode_startup(mutate_bytes(generator, b"\0\3\0\0user\0analyst\0\0"))
        with suppress(PostgresError):
            value = mutate_bytes(
                generator, generator.choice([*values, generator.randbytes(generator.choice([4, 8, 16]))])
            )
            [literal] = format_parameters([value], [generator.choice(oids)], [generator.randint(0, 1)])
            [statement] = split_statements(f"SELECT {literal} , $1")  # A literal never ends early or hides later text.
            assert statement.parameter_indices == (0,)
        with suppress(PostgresError):
            commands.parse_command(mutate_bytes(generator, b"SET LOCAL a.b TO 'x', 5").decode(errors="replace"))
    assert decoded_count > 1_000


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT ';$1', \";\"; -- ;\n;", ["SELECT ';$1', \";\""]),
        ("SELECT /* a /* ; */ $1 */ $1;SELECT 2", ["SELECT    7", "SELECT 2"]),
        (r"SELECT E'\';', date'\', a$1, $x$;$1$x$", [r"SELECT E'\';', date'\', a$1, $x$;$1$x$"]),
    ],
)
def test_statements_are_split_by_the_lexical_rules(sql, expected):
    assert [statement.bind_parameters(["7"]) for statement in split_statements(sql)] == expected


@pytest.mark.parametrize("format_code", [0, 1])
def test_vectorized_rows_equal_rows_encoded_one_by_one(format_code):
    generator = np.random.default_rng(2)
    floats = generator.normal(size=3_000) * 10.0 ** generator.integers(-20, 20, 3_000)
    floats[:8] = 0.0, -0.0, np.inf, -np.inf, 1e10, 1e-4, 9999999999.0, 100.0
    is_null = generator.random(3_000) < 0.1
    integers = generator.integers(-(2**63), 2**63 - 1, 3_000)
    table = pa.table(
        {
            "f": pa.array(floats, mask=is_null),
            "i": pa.array(integers, mask=~is_null),
            "s": pa.array([f"é{value}" for value in integers], mask=is_null),
            "t": pa.array(integers % 10**15, pa.timestamp("us", "UTC"), mask=is_null),
            "b": pa.array(floats > 0, mask=is_null),
            "null": pa.nulls(3_000, pa.string()),
            "empty": [""] * 3_000,
            "smallint": integers.astype(np.int16),
        }
    )
    for rows in (table, table.slice(77), pa.concat_tables([table[:5], table[:20]])):
        columns = [describe_field(field) for field in (*rows.schema, rows.field("s"))]
        encoder = RowEncoder(columns, [format_code] * len(columns), ["a constant"], UTC)
        assert encoder.encode_table(rows) == encoder.encode_rows(row.values() for row in rows.to_pylist())


def test_kernel_writes_the_shortest_digits_of_floats():
    generator = np.random.default_rng(3)
    floats = 10 ** generator.uniform(-6, 16, 30_000)
    ties = generator.integers(0, 2**53, 30_000) / 2.0 ** generator.integers(1, 40, 30_000)
    powers = np.concatenate([base ** np.arange(-60.0, 60) for base in (2, 10)])
    neighbors = [np.nextafter(powers, target) for target in (0, np.inf)]
    values = np.concatenate([floats, -floats.astype(np.float32), floats.round(2), ties, powers, *neighbors])
    table = pa.table({"f": values})
    encoder = RowEncoder([describe_field(table.field(0))], [0], [], UTC)
    assert encoder.encode_table(table) == encoder.encode_rows(zip(values.tolist()))
