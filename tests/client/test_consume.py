"""`draftmark consume`, against librdkafka's mock cluster on loopback."""

import asyncio
import ctypes
import io
import json
import re
import select
import signal
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress
from datetime import UTC, datetime
from decimal import Decimal
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer

import confluent_kafka.cimpl
import fastavro
import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from msgspec.structs import replace

from draftmark.client import connect
from draftmark.client.kafka.avro import AvroConverter
from draftmark.client.kafka.consumer import Subscription, TopicConsumer, format_name_prefix
from draftmark.client.kafka.decoding import RecordDecoder
from draftmark.client.kafka.offsets import OffsetChecker, fetch_topic_id
from draftmark.client.kafka.partition import DeadLetterTopic, Partition, PositionConflictError
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.streams import PositionChange, StreamPosition
from draftmark.sql.parsing.parser import parse_statement
from tests.gateway.session import Session, assert_error
from tests.waiting import wait_until

DECODER = RecordDecoder(Notation(decimal="point"))


@pytest.fixture
def client(cluster):
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        yield client


@pytest.fixture
def table(client):
    """The name of an empty table, and of its topic."""
    name = f"t_{uuid.uuid4().hex[:12]}"
    client.query(f"CREATE TABLE {name} (id BIGINT)")
    return name


@pytest.fixture
def call_mock():
    """Starts a mock cluster, and calls its `rd_kafka_mock_NAME` functions, which have no Python binding."""
    library = ctypes.CDLL(confluent_kafka.cimpl.__file__)
    library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
    library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
    handle = ctypes.c_void_p(library.rd_kafka_new(0, None, None, ctypes.c_size_t(0)))
    mock_cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(handle, 1))
    library.rd_kafka_mock_set_controller_id(mock_cluster, 1)
    yield lambda name, *arguments: getattr(library, f"rd_kafka_mock_{name}")(mock_cluster, *arguments)
    library.rd_kafka_mock_cluster_destroy(mock_cluster)
    library.rd_kafka_destroy(handle)


@pytest.fixture
def producer(call_mock):
    return Producer({"bootstrap.servers": call_mock("cluster_bootstraps").decode()})


@pytest.fixture
def brokers(producer):
    return ",".join(f"{broker.host}:{broker.port}" for broker in producer.list_topics(timeout=30).brokers.values())


@pytest.fixture
def start_consumer(cluster, brokers, table, tmp_path):
    processes = []
    (config := tmp_path / "kafka.properties").write_text(
        "# Quick\nsession.timeout.ms = 3000\nheartbeat.interval.ms=300"
    )

    def start_consumer(*options):
        command = [sys.executable, "-m", "draftmark", "consume", "--directory", cluster.directory, "--brokers", brokers]
        command += ["--kafka-config", config, "--topic", table, *options, table]
        processes.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        return processes[-1]

    yield start_consumer
    for process in processes:
        process.kill()
        process.wait()


def read_ids(client, table):
    rows = client.query(f"SELECT id, COUNT(*) AS n FROM {table} GROUP BY id ORDER BY id", mode="exact").table
    return [row["id"] for row in rows.to_pylist() for _ in range(row["n"])]


def open_partition(client, table):
    return Partition(client, client.get_table(table), "topic:0", DECODER, None)


def store_offsets(partition, offsets, timestamp_ms=1):
    partition.records += [Message(offset=n, value=b'{"id": %d}' % n, timestamp=(1, timestamp_ms)) for n in offsets]
    partition.store_records(0)


def test_each_record_is_stored_once_through_a_pause_a_rebalance_and_a_kill(client, table, producer, start_consumer):
    ids = []

    def produce_until_progress():
        produced_count = len(ids)

        def has_progressed():
            for _ in range(20):
                producer.produce(table, b'{"id": %d}' % len(ids), partition=len(ids) % 4)
                ids.append(len(ids))
            producer.flush()
            return len(read_ids(client, table)) > produced_count

        asyncio.run(wait_until(has_progressed, 120))

    producer.list_topics(table, 30)
    first = start_consumer()
    produce_until_progress()
    first.send_signal(signal.SIGSTOP)
    second = start_consumer()
    produce_until_progress()
    first.send_signal(signal.SIGCONT)
    second.kill()
    produce_until_progress()
    asyncio.run(wait_until(lambda: len(read_ids(client, table)) >= len(ids), 120))
    first.terminate()
    assert first.wait(60) == 0
    assert read_ids(client, table) == ids


def test_bad_record_stops_the_consumer_or_becomes_a_dead_letter(
    cluster, client, table, producer, brokers, start_consumer
):
    for value in (b'{"id": 0}', b'{"id": "one"}', b'{"id": 2}'):
        producer.produce(table, value, partition=1)
    producer.flush()
    stopped = start_consumer()
    assert f'partition 1 of {table}: offset 1: the value, column "id"' in stopped.communicate(timeout=120)[1]
    assert (stopped.returncode, read_ids(client, table)) == (1, [0])
    producer.list_topics("bad", 30)
    start_consumer("--dead-letter-topic", "bad", "--group", "another")
    reader = Consumer({"bootstrap.servers": brokers, "group.id": "reader"})
    reader.assign([TopicPartition("bad", index, OFFSET_BEGINNING) for index in range(4)])
    record = reader.poll(120)
    reader.close()
    assert (record.value(), dict(record.headers())["draftmark.offset"]) == (b'{"id": "one"}', b"1")
    assert read_ids(client, table) == [0, 2]
    with Session(cluster.gateways[1].http_url, cluster.token) as session:
        assert_error(session.post_rows(table, "id\none\n"), 400, "invalid_row")
        metrics = session.get("/metrics").text
    for name, value in {"dead_letter_count": 1, "end_offset": 3, "lag_record_count": 0}.items():
        assert f'draftmark_stream_{name}{{table="{table}",topic="{table}"}} {value}.0' in metrics
    assert 'draftmark_rejected_inserts_total{code="invalid_row"}' in metrics


@pytest.mark.parametrize("is_inserted", [False, True])
def test_successor_completes_a_reserved_batch_and_its_owner_repeats_nothing(client, table, monkeypatch, is_inserted):
    def pause_around_insert(*arguments, **options):
        monkeypatch.undo()
        if is_inserted:
            list(client.insert_parts(*arguments, **options))
        successor = open_partition(client, table)
        store_offsets(successor, [0, 1])
        store_offsets(successor, [3, 4, 5])
        return client.insert_parts(*arguments, **options)

    paused = open_partition(client, table)
    monkeypatch.setattr(client, "insert_parts", pause_around_insert)
    store_offsets(paused, [0, 1, 3])
    with pytest.raises(PositionConflictError):
        store_offsets(paused, [4])
    assert read_ids(client, table) == [0, 1, 3, 4, 5]


def test_recreated_topic_is_refused_and_skipping_only_moves_forward(client, table):
    partition = open_partition(client, table)
    store_offsets(partition, [0, 1])
    partition.release_batch()
    with pytest.raises(DraftmarkError, match="another record than before"):
        store_offsets(open_partition(client, table), [1, 2], timestamp_ms=2)
    partition.skip_records(4)
    partition.skip_records(1)
    store_offsets(partition, [3, 4])
    assert read_ids(client, table) == [0, 1, 4]


def test_records_that_retention_deleted_are_skipped_only_on_request(client, table, producer, start_consumer):
    for index in range(12):  # The mock cluster retains 5 MB.
        producer.produce(table, b'{"id": %d}' % index + b" " * 900_000, partition=0)
    producer.flush()
    name_prefix = format_name_prefix(table, producer.list_topics(table, 30).cluster_id, "")
    Partition(client, client.get_table(table), f"{name_prefix}:0", DECODER, None).skip_records(1)
    offset = re.search(r"but not 1; --skip-to 0 (\d+)", start_consumer().communicate(timeout=120)[1])[1]
    start_consumer("--skip-to", "0", offset, "--group", "another")
    asyncio.run(wait_until(lambda: read_ids(client, table) == list(range(int(offset), 12)), 120))


def test_each_value_is_one_row_or_bad():
    schema = parse_statement("CREATE TABLE t (id BIGINT, name TEXT)").schema
    bad = [
        b"",
        b'{"id":8}{"id":9}',
        b'{"id":8}\n{"id":9}',
        b'[{"id":8}]',
        b"null",
        b'{"name":"a\nb"}',
        b'{"x":1}',
        b"\xff",
    ]
    tables, causes = DECODER.decode_values(schema, [b'{"id": 1}', *bad, b' {\r\n "ID": "2"\n}\n'] * 5)
    assert [value for rows in tables for value in rows["id"].to_pylist()] == [1, 2] * 5
    assert list(causes) == [index for index in range(50) if index % 10 not in (0, 9)]
    assert list(DECODER.decode_values(schema, [bad[1], bad[0]])[1]) == [0, 1]


def test_avro_values_with_a_schema_file_and_with_a_registry():
    schema = parse_statement("CREATE TABLE t (at TIMESTAMPTZ, price NUMERIC(8, 2), name TEXT)").schema
    types = {
        "at": {"type": "long", "logicalType": "timestamp-micros"},
        "price": {"type": "bytes", "logicalType": "decimal", "precision": 8, "scale": 2},
        "name": ["null", "string"],
    }
    avro_schema = {"type": "record", "name": "r", "fields": [{"name": key, "type": types[key]} for key in types]}
    record = {"at": datetime(2027, 1, 2, 3, 4, 5, 6, UTC), "price": Decimal("1.50"), "name": "Zürich"}
    fastavro.schemaless_writer(stream := io.BytesIO(), avro_schema, record)
    value = stream.getvalue()
    text = '{"at": "2027-01-02T03:04:05.000006Z", "price": 1.5, "name": "Zürich"}'
    (expected,), _ = DECODER.decode_values(schema, [text.encode()])

    def decode_values(converter, values):
        tables, causes = RecordDecoder(DECODER.notation, converter.convert_value).decode_values(schema, values)
        return tables, list(causes)

    class Registry(BaseHTTPRequestHandler):
        def do_GET(self):
            is_known = self.path == "/schemas/ids/7"
            self.send_response(200 if is_known else 404)
            self.end_headers()
            body = {"schema": json.dumps(avro_schema)} if is_known else {"error_code": 40403}
            self.wfile.write(json.dumps(body).encode())

    converter = AvroConverter(json.dumps(avro_schema), "")
    assert decode_values(converter, [value, value[:-3], value + b"x"]) == ([expected], [1, 2])
    values = [(7).to_bytes(5) + value, (8).to_bytes(5) + value, b"{}"]
    with HTTPServer(("127.0.0.1", 0), Registry) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        assert decode_values(AvroConverter(None, url), values) == ([expected], [1, 2])
        server.shutdown()
    with pytest.raises(DraftmarkError, match="registry gave no answer"):
        decode_values(AvroConverter(None, url), values)


@pytest.fixture
def stream(client, table, producer):
    """The table's schema, and the name of the stream of partition 0."""
    return client.get_table(table), f"{format_name_prefix(table, producer.list_topics(table, 30).cluster_id, '')}:0"


@pytest.fixture
def consume_until(client, table, brokers, stream):
    def consume_until(should_stop, min_offsets=(), dead_letter_topic=None, accepts_unknown_topic=False, properties=()):
        """`should_stop` gets the position of partition 0 after each round."""
        deadline_s = time.monotonic() + 120

        def check_position():
            assert time.monotonic() < deadline_s
            return should_stop(client.exchange_position(*stream))

        properties, group = {"bootstrap.servers": brokers} | dict(properties), uuid.uuid4().hex
        subscription = Subscription(
            properties, table, group, dead_letter_topic, "", dict(min_offsets), accepts_unknown_topic
        )
        TopicConsumer(client, stream[0], subscription, DECODER).run_rounds(check_position)

    return consume_until


def produce_ids(producer, topic, ids, padding_bytes=0):
    for index in ids:
        producer.produce(topic, b'{"id": %d}' % index + b" " * padding_bytes, partition=0)
    producer.flush()


def test_expiry_is_noticed_before_the_first_stored_record(table, producer, consume_until):
    consume_until(lambda position: position.changed_at_ms)
    produce_ids(producer, table, range(12), 900_000)
    with pytest.raises(DraftmarkError, match="but not 0; --skip-to 0"):
        consume_until(lambda position: position.end_offset)


@pytest.mark.parametrize("min_offsets", [{0: 500}, {0: 1, 1: 500}, {0: 1, 99: 0}])
def test_refused_skip_changes_no_position(client, table, producer, stream, consume_until, min_offsets):
    produce_ids(producer, table, range(3))
    with pytest.raises(DraftmarkError, match="--skip-to"):
        consume_until(lambda position: position.end_offset, min_offsets)
    assert client.exchange_position(*stream).end_offset == 0


def test_topic_that_was_recreated_after_a_skip_is_refused(client, table, producer, stream, consume_until):
    Partition(client, *stream, DECODER, None).skip_records(2)
    time.sleep(0.01)  # Timestamps are in milliseconds.
    produce_ids(producer, table, range(3))
    with pytest.raises(DraftmarkError, match="--stream-id"):
        consume_until(lambda position: position.end_offset == 3, {0: 2})


@pytest.mark.parametrize(("is_running", "controller_id"), [(False, 1), (True, 1), (False, 0), (True, 0)])
def test_recreated_topic_with_old_timestamps_is_refused(
    client, table, brokers, call_mock, consume_until, is_running, controller_id
):
    def produce_old_records(ids):
        writer = Producer({"bootstrap.servers": brokers})
        for index in ids:
            writer.produce(table, b'{"id": %d}' % index, partition=0, timestamp=1)
        writer.flush()

    def recreate_topic(position):
        if position.start_offset == 2 and new_ids:
            assert call_mock("topic_delete", table.encode()) == call_mock("topic_create", table.encode(), 4, 1) == 0
            produce_old_records(new_ids)
            new_ids.clear()
        return position.end_offset == 3 if is_running else not new_ids

    call_mock("set_controller_id", controller_id)
    new_ids = [10, 11, 12]
    produce_old_records([0, 1])
    with pytest.raises(DraftmarkError, match="was deleted and created again" + ": its id" * controller_id):
        consume_until(recreate_topic)
        consume_until(lambda position: position.end_offset == 3)
    assert read_ids(client, table) == [0, 1]


def test_record_with_a_later_timestamp_than_its_position_is_not_a_new_topic(
    client, table, producer, stream, consume_until
):
    consume_until(lambda position: position.changed_at_ms)
    position = client.exchange_position(*stream)
    produce_ids(producer, table, range(3))
    client.exchange_position(*stream, PositionChange(position, replace(position, start_offset=2, end_offset=2)))
    consume_until(lambda position: position.start_offset == 3)
    assert read_ids(client, table) == [2]


@pytest.mark.parametrize("controller_id", [0, 1])
def test_advice_after_a_truncation_skips_the_stored_records(
    client, table, producer, stream, call_mock, consume_until, controller_id
):
    """No broker has the id 0, so the topic's id is unknown with it."""
    call_mock("set_controller_id", controller_id)
    produce_ids(producer, table, [0])
    consume_until(lambda position: position.start_offset == 1)
    name = stream[1].removesuffix("0") + "1"
    Partition(client, stream[0], name, DECODER, None).skip_records(5)
    with pytest.raises(DraftmarkError, match="--stream-id and --skip-to 0 1 --skip-to 1 5") as raised:
        consume_until(lambda _: False)
    assert ("created again" in str(raised.value)) == (controller_id == 0)


def test_assignment_is_repeated_while_no_broker_answers(table, producer, consume_until, monkeypatch):
    def fail_once(*_):
        monkeypatch.undo()
        raise KafkaException(KafkaError(KafkaError._ALL_BROKERS_DOWN))

    monkeypatch.setattr(OffsetChecker, "find_starts", fail_once)
    produce_ids(producer, table, [0])
    consume_until(lambda position: position.start_offset == 1)


def test_position_passes_a_transaction_marker(client, table, producer, brokers, consume_until):
    consume_until = partial(consume_until, properties={"check.crcs": False})  # The mock's markers have no checksum.
    writer = Producer({"bootstrap.servers": brokers, "transactional.id": "writer"})
    writer.init_transactions(60)
    writer.begin_transaction()
    produce_ids(writer, table, [0])
    writer.commit_transaction()
    consume_until(lambda position: position.start_offset == 2)
    produce_ids(producer, table, [1])
    consume_until(lambda position: position.start_offset == 3)
    assert read_ids(client, table) == [0, 1]


def test_large_dead_letter_and_dropped_column_do_not_stop_the_consumer(
    client, table, brokers, consume_until, monkeypatch
):
    def drop_column_before_insert(*arguments, **options):
        monkeypatch.undo()
        client.query(f"ALTER TABLE {table} DROP COLUMN unused")
        return client.insert_parts(*arguments, **options)

    client.query(f"ALTER TABLE {table} ADD COLUMN unused TEXT")
    monkeypatch.setattr(client, "insert_parts", drop_column_before_insert)
    writer = Producer({"bootstrap.servers": brokers, "message.max.bytes": 1 << 20})
    writer.produce(table, b"x" * 1_020_000, partition=0)
    produce_ids(writer, table, [1])
    consume_until(lambda position: position.start_offset == 2, dead_letter_topic="bad")
    assert read_ids(client, table) == [1]


def test_batch_of_many_records_is_stored_in_a_table_with_many_dropped_columns(client, table):
    """Its rows exceed MAX_DECODED_BYTES with the dropped columns. A second consumer repeats the batch."""
    record_count = 270_000
    client.query(f"DROP TABLE {table}")
    client.query(f"CREATE TABLE {table} (id BIGINT, {', '.join(f'x{index} BIGINT' for index in range(255))})")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(client.query, (f"ALTER TABLE {table} DROP COLUMN x{index}" for index in range(224))))
    for _ in range(2):
        store_offsets(open_partition(client, table), range(record_count))
    assert client.query(f"SELECT COUNT(*) FROM {table}", mode="exact").rows[0][0] == record_count


def test_avro_floats_and_bytes_are_read_as_in_parquet():
    schema = parse_statement("CREATE TABLE t (cost NUMERIC(10, 2), trace TEXT)").schema
    fields = [{"name": "cost", "type": ["float", "null"]}, {"name": "trace", "type": "bytes"}]
    converter = AvroConverter(json.dumps({"type": "record", "name": "r", "fields": fields}), "")
    value = b"\0" + struct.pack("<f", 2.675) + b"\x04\xc3\xff"
    (rows,), _ = RecordDecoder(DECODER.notation, converter.convert_value).decode_values(schema, [value])
    assert rows.to_pylist() == [{"cost": 268, "trace": "\\xc3ff"}]


def test_record_does_not_depend_on_the_others_of_its_batch():
    schema = parse_statement("CREATE TABLE t (day DATE, x DOUBLE PRECISION)").schema
    values = [b'{"day":"13/01/2027","x":"0.5"}', b'{"day":"01/13/2027"}', b'{"day":"01/02/2027"}', b'{"x":"1,789"}']
    assert list(RecordDecoder(Notation(is_uniform=False)).decode_values(schema, values)[1]) == [2, 3]


def test_errors_quote_no_password(start_consumer, tmp_path, monkeypatch):
    (path := tmp_path / "sasl.properties").write_text("sasl.password: secret==")
    for options in (["--schema-registry", "http://user:secret@127.0.0.1"], ["--kafka-config", path]):
        error = start_consumer(*options).communicate(timeout=120)[1]
        assert options[0] in error and "secret" not in error
    monkeypatch.setenv("DRAFTMARK_SCHEMA_REGISTRY", "http://127.0.0.1:secret/@127.0.0.1")
    error = start_consumer().communicate(timeout=120)[1]
    assert "percent-encoded" in error and "secret" not in error


def test_exclusion_that_matches_no_field_is_reported(caplog):
    def decode_value(*names):
        decoder = RecordDecoder(Notation(is_uniform=False, excluded_names=frozenset(names)))
        (rows,), _ = decoder.decode_values(schema, [b'{"id": 1, "Email": "a"}'])
        decoder.check_exclusions()
        return rows.to_pylist()

    schema = parse_statement("CREATE TABLE t (id BIGINT, email TEXT)").schema
    with pytest.raises(DraftmarkError, match='no record has a field "EMAIL"'):
        decode_value("EMAIL")
    assert decode_value("email", "EMAIL") == decode_value("Email", "_id") == [{"id": 1, "email": None}]
    assert 'no record so far has a field "_id"' in caplog.text


def test_exclusion_in_another_case_stores_nothing(client, table):
    decoder = RecordDecoder(Notation(is_uniform=False, excluded_names=frozenset({"ID"})))
    partition = Partition(client, client.get_table(table), "topic:0", decoder, None)
    with pytest.raises(DraftmarkError, match="--exclude-column"):
        store_offsets(partition, [0])
    assert partition.position.end_offset == 0


def test_other_partitions_are_stored_while_the_controller_is_replaced(
    client, table, producer, call_mock, consume_until, monkeypatch
):
    def fail_lookup(*_):
        raise AssertionError("reloading the positions needs the leader of every partition")

    def elect_controller_after_lookup(*arguments):
        topic_id = fetch_topic_id(*arguments)
        call_mock("set_controller_id", 1)
        return topic_id

    def remove_controller(position):
        if position.start_offset == 1 and new_ids:
            call_mock("set_controller_id", 0)
            monkeypatch.setattr("draftmark.client.kafka.consumer.fetch_topic_id", elect_controller_after_lookup)
            monkeypatch.setattr(OffsetChecker, "find_starts", fail_lookup)
            produce_ids(producer, table, [new_ids.pop()])
        return position.start_offset == 2

    new_ids = [1]
    produce_ids(producer, table, [0])
    consume_until(remove_controller)
    assert read_ids(client, table) == [0, 1]


def test_assignment_is_repeated_until_an_error_needs_the_operator(consume_until, monkeypatch):
    def fail_lookup(*_):
        raise KafkaException(KafkaError(codes.pop(0)))

    codes = [KafkaError._UNKNOWN_PARTITION, KafkaError._DESTROY_BROKER, KafkaError.TOPIC_AUTHORIZATION_FAILED]
    monkeypatch.setattr(OffsetChecker, "find_starts", fail_lookup)
    with pytest.raises(KafkaException, match="TOPIC_AUTHORIZATION_FAILED"):
        consume_until(lambda _: False)


def test_advice_after_a_truncation_keeps_a_batch_that_is_only_reserved(client, stream, consume_until):
    schema, name = stream
    client.exchange_position(schema, name, PositionChange(StreamPosition(), StreamPosition(1, 3)))
    store_offsets(Partition(client, schema, name.removesuffix("0") + "1", DECODER, None), [0, 1])
    with pytest.raises(DraftmarkError, match=r"--skip-to 0 1 --skip-to 1 2,.*partly stored: 0 to 1 of partition 1"):
        consume_until(lambda _: False)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_exclusion_of_an_optional_field_is_accepted_after_a_restart(client, table, is_truncated):
    for offset, value in enumerate([b'{"id": 1, "ID": 9}', b'{"id": 2}']):
        if offset and is_truncated:
            client.query(f"TRUNCATE {table}")
        decoder = RecordDecoder(Notation(is_uniform=False, excluded_names=frozenset({"ID"})))
        partition = Partition(client, client.get_table(table), "topic:0", decoder, None)
        partition.records.append(Message(offset=offset, value=value, timestamp=(1, 1)))
        partition.store_records(0)
        partition.release_batch()
    assert read_ids(client, table) == ([2] if is_truncated else [1, 2])


def decode_times(epoch_unit, numbers):
    """Return the indices of the bad records."""
    schema = parse_statement("CREATE TABLE t (at TIMESTAMP)").schema
    decoder = RecordDecoder(Notation(is_uniform=False, epoch_unit=epoch_unit))
    return list(decoder.decode_values(schema, [b'{"at": %d}' % number for number in numbers])[1])


def test_unix_time_of_1978_is_not_a_compact_time_of_2529():
    assert decode_times("ms", [252_901_100_000]) == []


@pytest.mark.parametrize("other_number", [1_799_000_000, 1, 55_555_555, 155_555_555_555])
@pytest.mark.parametrize(("epoch_unit", "number"), [("s", 20270113), ("s", 202701), ("ms", 202701131030)])
def test_compact_date_is_bad_in_every_batch(epoch_unit, number, other_number):
    is_in_larger_unit = (epoch_unit, other_number) == ("ms", 1_799_000_000)  # Seconds of 2027 are bad by themselves.
    assert decode_times(epoch_unit, [number]) == [0]
    assert decode_times(epoch_unit, [number, other_number, other_number]) == [0, 1, 2][: 3 if is_in_larger_unit else 1]


@pytest.mark.parametrize("other_value", [b"1", b'"1"'])
def test_json_number_with_an_exponent_is_an_integer_in_every_batch(other_value):
    schema = parse_statement("CREATE TABLE t (x BIGINT)").schema
    (rows,), causes = DECODER.decode_values(schema, [b'{"x": 1.23E+11}', b'{"x": %s}' % other_value])
    assert (rows["x"].to_pylist(), causes) == ([123_000_000_000, 1], {})


@pytest.mark.parametrize("other_fields", [{}, {"price": "3,50"}])
def test_decimal_mark_does_not_apply_to_avro_decimals(other_fields):
    schema = parse_statement("CREATE TABLE t (weight NUMERIC(9, 3), code TEXT, price NUMERIC(9, 2))").schema
    decimal_type = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 3}
    record = {"weight": Decimal("12.500"), "code": Decimal("1.500")} | other_fields
    fields = [{"name": name, "type": "string" if name in other_fields else decimal_type} for name in record]
    avro_schema = {"type": "record", "name": "r", "fields": fields}
    fastavro.schemaless_writer(stream := io.BytesIO(), avro_schema, record)
    decoder = RecordDecoder(Notation(decimal="comma"), AvroConverter(json.dumps(avro_schema), "").convert_value)
    (rows,), _ = decoder.decode_values(schema, [stream.getvalue()])
    assert rows.to_pylist() == [{"weight": 12_500, "code": "1.500", "price": 350 if other_fields else None}]


def build_decimal_converter(scale):
    decimal_type = {"type": "bytes", "logicalType": "decimal", "precision": scale + 1, "scale": scale}
    schema = {"type": "record", "name": "r", "fields": [{"name": "code", "type": decimal_type}]}
    return AvroConverter(json.dumps(schema), "")


def test_avro_decimal_has_no_exponent():
    assert build_decimal_converter(10).convert_value(b"\2\0") == b'{"code":0.0000000000}'


@pytest.mark.parametrize(("scale", "size_bytes"), [(2, 1001), (1001, 1)])
def test_long_avro_decimal_is_a_bad_record(scale, size_bytes):
    fastavro.schemaless_writer(stream := io.BytesIO(), "bytes", b"\1" * size_bytes)
    with pytest.raises(DraftmarkError, match="a decimal has over"):
        build_decimal_converter(scale).convert_value(stream.getvalue())


ENUM = {"type": "enum", "name": "e", "symbols": ["x", "y"]}


def build_record_type(*types):
    return {"type": "record", "name": "r", "fields": [{"name": f"f{i}", "type": each} for i, each in enumerate(types)]}


@pytest.mark.parametrize(
    ("schema", "template"),
    [
        (build_record_type(ENUM), b"%b"),
        (build_record_type(ENUM, "e"), b"\0%b"),
        (build_record_type(["null", "long"]), b"%b\2"),
        (build_record_type({"type": "array", "items": ENUM}), b"\2%b\0"),
        (build_record_type({"type": "map", "values": ["null", "long"]}), b"\2\0%b\2\0"),
        (["null", build_record_type("long")], b"%b\2"),
    ],
)
def test_negative_avro_index_is_a_bad_record(schema, template):
    converter = AvroConverter(json.dumps(schema), "")
    assert "f0" in json.loads(converter.convert_value(template % b"\2"))
    with pytest.raises(DraftmarkError, match="index -1 is negative"):
        converter.convert_value(template % b"\1")


def test_position_without_a_topic_id_or_a_record_digest_needs_the_option(
    client, table, producer, stream, consume_until
):
    produce_ids(producer, table, range(3))
    client.exchange_position(*stream, PositionChange(StreamPosition(), StreamPosition(2, 2)))
    with pytest.raises(DraftmarkError, match="--stream-id, and otherwise --accept-unknown-topic"):
        consume_until(lambda position: position.start_offset == 3)
    consume_until(lambda position: position.topic_id, accepts_unknown_topic=True)
    consume_until(lambda position: position.start_offset == 3)
    assert read_ids(client, table) == [2]


def test_transient_fetch_error_does_not_stop_the_consumer(client, table, producer, call_mock, consume_until):
    def fail_next_fetches(position):
        if position.start_offset == 1 and not failed_positions:
            failed_positions.append(position)
            fetch_api_key, codes = ctypes.c_int16(1), (ctypes.c_int * 2)(*[KafkaError.REQUEST_TIMED_OUT] * 2)
            call_mock("push_request_errors_array", fetch_api_key, ctypes.c_size_t(2), codes)
            time.sleep(1)  # The fetch in progress ends.
            produce_ids(producer, table, [1])
        return position.start_offset == 2

    failed_positions = []
    produce_ids(producer, table, [0])
    consume_until(fail_next_fetches)
    assert read_ids(client, table) == [0, 1]


def test_damaged_record_is_not_stored_and_can_be_skipped(client, table, producer, brokers, call_mock, consume_until):
    """A proxy in front of the broker changes a digit of the second record."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection((host, int(port))) as broker:
                while True:
                    source = select.select([broker, self.request], [], [])[0][0]
                    if not (data := source.recv(1 << 20)):
                        return
                    target = self.request if source is broker else broker
                    target.sendall(data.replace(b'{"id": 1}', b'{"id": 7}'))

    for index in range(3):
        produce_ids(producer, table, [index])
    host, port = brokers.split(":")
    with socketserver.ThreadingTCPServer((host, 0), Handler) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        call_mock("broker_set_host_port", 1, host.encode(), proxy.server_address[1])
        consume = partial(consume_until, properties={"bootstrap.servers": f"{host}:{proxy.server_address[1]}"})
        with pytest.raises(DraftmarkError, match=r"partition 0 .* failed CRC32C.* --skip-to 0"):
            consume(lambda position: position.start_offset == 3)
        consume(lambda position: position.start_offset == 3, {0: 2})
        proxy.shutdown()
    assert read_ids(client, table) == [0, 2]


def test_truncation_before_a_transaction_marker_is_noticed(client, table, brokers, stream):
    """The stored record differs from the one that Kafka has now, and both were followed by a marker."""
    writer = Producer({"bootstrap.servers": brokers, "transactional.id": "writer"})
    writer.init_transactions(60)
    writer.begin_transaction()
    produce_ids(writer, table, [5])
    writer.commit_transaction()
    topic_id = fetch_topic_id(AdminClient({"bootstrap.servers": brokers}), table)
    partition = Partition(client, *stream, DECODER, None, topic_id)
    store_offsets(partition, [0])
    partition.fetched_offset = 2
    partition.store_records(2)
    checker = OffsetChecker({"bootstrap.servers": brokers, "group.id": "g", "enable.partition.eof": True}, table, {})
    with pytest.raises(DraftmarkError, match="offset 0 has another record"):
        checker.find_starts({0: partition.position})


def test_new_stream_reports_the_gap_after_its_skipped_offset(table, producer, consume_until):
    produce_ids(producer, table, range(12), 900_000)
    with pytest.raises(DraftmarkError, match=r"but not 1; --skip-to 0 \d+ accepts the loss"):
        consume_until(lambda position: position.end_offset, {0: 1})


def test_topic_of_another_kafka_cluster_needs_a_stream_id(client, table, producer, consume_until, stream):
    produce_ids(producer, table, range(3))
    consume_until(lambda position: position.end_offset == 3)
    mirror = Producer({"test.mock.num.brokers": 1})
    produce_ids(mirror, table, range(5))
    metadata = mirror.list_topics(table, 30)
    (broker,) = metadata.brokers.values()

    def consume_mirror(stream_id, min_offsets):
        name, deadline_s = f"{format_name_prefix(table, metadata.cluster_id, stream_id)}:0", time.monotonic() + 120
        properties = {"bootstrap.servers": f"{broker.host}:{broker.port}"}
        subscription = Subscription(properties, table, uuid.uuid4().hex, None, stream_id, min_offsets)
        TopicConsumer(client, stream[0], subscription, DECODER).run_rounds(
            lambda: client.exchange_position(stream[0], name).end_offset == 5 or time.monotonic() > deadline_s
        )

    with pytest.raises(DraftmarkError, match="Kafka cluster with another id"):
        consume_mirror("", {})
    consume_mirror("mirror", {0: 3})
    assert read_ids(client, table) == list(range(5))


def test_nested_fields_are_stored_and_unknown_ones_counted(cluster, client, table, producer, start_consumer):
    for index in range(3):
        producer.produce(table, b'{"event": {"id": %d}, "new": 1, "newer": 2}' % index, partition=index % 2)
    producer.flush()
    assert "--field: column 'absent'" in start_consumer("--field", "absent=a").communicate(timeout=120)[1]
    start_consumer("--field", "id=event.id", "--ignore-unknown-fields")
    asyncio.run(wait_until(lambda: read_ids(client, table) == [0, 1, 2], 120))
    with Session(cluster.gateways[1].http_url, cluster.token) as session:
        metrics = session.get("/metrics").text
    assert f'draftmark_stream_skipped_field_count{{table="{table}",topic="{table}"}} 6.0' in metrics


def test_consumer_that_stops_at_a_dropped_column_releases_its_batch(client, table, producer, start_consumer):
    client.query(f"ALTER TABLE {table} ADD COLUMN note TEXT")
    produced_ids = []

    def produce_record():
        producer.produce(table, b'{"id": %d, "note": "x"}' % len(produced_ids), partition=0)
        produced_ids.append(len(produced_ids))
        producer.flush()

    stop = threading.Event()
    produce_record()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(lambda: [produce_record() for _ in iter(lambda: stop.wait(0.02), True)])
        try:
            consumer = start_consumer()
            asyncio.run(wait_until(lambda: read_ids(client, table), 120))
            client.query(f"ALTER TABLE {table} DROP COLUMN note")
            assert consumer.wait(120) == 1
        finally:
            stop.set()
    consumer = start_consumer("--exclude-column", "note")
    asyncio.run(wait_until(lambda: consumer.poll() or read_ids(client, table) == produced_ids, 120))
    assert consumer.poll() is None


@pytest.mark.parametrize("change", ["ADD extra BIGINT", "DROP kept", "RENAME kept TO renamed"])
def test_stored_batch_is_repeated_with_its_own_columns(client, table, change):
    def store_batch(offsets):
        decoder = RecordDecoder(Notation(decimal="point"), ignores_unknown_fields=True)
        partition = Partition(client, client.get_table(table), "topic:0", decoder, None)
        partition.records += [Message(offset=n, value=b'{"id": %d, "kept": 1, "extra": 2}' % n) for n in offsets]
        partition.store_records(0)

    client.query(f"ALTER TABLE {table} ADD kept BIGINT")
    store_batch([0, 1])
    client.query(f"ALTER TABLE {table} {change}")
    store_batch([0, 1, 2])
    assert read_ids(client, table) == [0, 1, 2]
    if "extra" in change:
        rows = client.query(f"SELECT extra FROM {table} ORDER BY id", mode="exact").table
        assert rows["extra"].to_pylist() == [None, None, 2]


@pytest.mark.parametrize("is_same_table", [False, True])
def test_group_that_another_table_uses_is_refused(client, table, producer, brokers, stream, is_same_table):
    def check_group():
        consumer._next_group_check_s = 0.0
        while 0 not in consumer._committed_offsets or consumer._committed_offsets[0] != committed_offset:
            consumer._check_group(name_prefix)

    produce_ids(producer, table, range(4))
    subscription = Subscription({"bootstrap.servers": brokers}, table, "shared", None, "", {})
    consumer = TopicConsumer(client, stream[0], subscription, DECODER)
    other = Consumer({"bootstrap.servers": brokers, "group.id": "shared"})
    with closing(consumer._consumer), closing(other):
        name_prefix = consumer._identify_topic()
        other.commit(offsets=[TopicPartition(table, 0, committed_offset := 2)], asynchronous=False)
        check_group()
        if is_same_table:
            client.exchange_position(*stream, PositionChange(StreamPosition(), StreamPosition(4, 4)))
        other.commit(offsets=[TopicPartition(table, 0, committed_offset := 4)], asynchronous=False)
        with nullcontext() if is_same_table else pytest.raises(DraftmarkError, match="a group for each table"):
            check_group()


@pytest.mark.parametrize("stored_count", [0, 2])
@pytest.mark.parametrize("failed_step", ["insert", "dead_letter"])
def test_failed_batch_is_not_released(client, table, monkeypatch, stored_count, failed_step):
    def raise_final_error(*_, **__):
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "refused")

    def open_with_dead_letters():
        return Partition(client, client.get_table(table), "topic:0", DECODER, DeadLetterTopic(None, "bad"))

    records = [Message(offset=n, value=value, timestamp=(1, 1)) for n, value in [(2, b'{"id": 2}'), (3, b"bad")]]
    dead_letters = []
    monkeypatch.setattr(DeadLetterTopic, "send_records", lambda _, records: dead_letters.extend(records))
    partition = open_with_dead_letters()
    store_offsets(partition, range(stored_count))
    with monkeypatch.context() as patch:
        target = (client, "insert_parts") if failed_step == "insert" else (DeadLetterTopic, "send_records")
        patch.setattr(*target, raise_final_error)
        partition.records += records
        with pytest.raises(DraftmarkError, match="refused"):
            partition.store_records(0)
    partition.release_batch()
    successor = open_with_dead_letters()
    successor.records += records
    assert (successor.position.start_offset, successor.position.end_offset) == (2, 4)
    successor.store_records(0)
    assert read_ids(client, table) == [*range(stored_count), 2]
    assert [record.offset() for record, _ in dead_letters] == [3]
