"""`draftmark consume`."""

import gc
import re
import signal
import threading
from pathlib import Path
from typing import Any

import click
from confluent_kafka import KafkaException

from draftmark.cli.connection import pass_client
from draftmark.cli.options import EXISTING_FILE
from draftmark.client import Client
from draftmark.client.kafka.avro import AvroConverter
from draftmark.client.kafka.consumer import Subscription, TopicConsumer
from draftmark.client.kafka.decoding import RecordDecoder
from draftmark.client.kafka.fields import parse_field_options
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.timestamps import UNIT_EXPONENTS

_REGISTRY_VARIABLE = "DRAFTMARK_SCHEMA_REGISTRY"


@click.command()
@pass_client
@click.option("--brokers", required=True, metavar="HOSTS", help="HOST:PORT of Kafka brokers, separated by commas.")
@click.option("--topic", required=True)
@click.option("--group", help="Processes of one group share the partitions. Defaults to one per table and topic.")
@click.option("--dead-letter-topic", help="Receives bad records. Without it, the first one stops the consumer.")
@click.option(
    "--schema-registry",
    default="",
    envvar=_REGISTRY_VARIABLE,
    show_envvar=True,
    metavar="URL",
    help="Read Avro records that start with a schema id.",
)
@click.option("--avro-schema", type=EXISTING_FILE, help="Read Avro records of this schema, without a header.")
@click.option("--kafka-config", type=EXISTING_FILE, help="NAME=VALUE lines for librdkafka, such as TLS and SASL.")
@click.option("--exclude-column", "excluded_names", multiple=True, metavar="NAME", help="A field not to store.")
@click.option("--ignore-unknown-fields", is_flag=True, help="Skip and count the fields that are not columns.")
@click.option("--field", "fields", multiple=True, metavar="COLUMN=PATH", help="Store a nested field, such as a.b.")
@click.option("--epoch-unit", type=click.Choice(list(UNIT_EXPONENTS)), help="Read numbers as times since 1970.")
@click.option("--decimal", type=click.Choice(["point", "comma"]), help="The decimal mark of numbers in strings.")
@click.option("--date-order", type=click.Choice(["dmy", "mdy"]), help="The order in dates such as 01/02/2027.")
@click.option("--skip-to", type=(int, int), multiple=True, metavar="PARTITION OFFSET", help="Skip earlier records.")
@click.option("--stream-id", default="", help="Any new value stores the topic again, from its earliest offset.")
@click.option("--accept-unknown-topic", is_flag=True, help="Continue where a re-created topic cannot be ruled out.")
@click.argument("table_name", metavar="TABLE")
def consume(
    client: Client,
    brokers: str,
    topic: str,
    group: str | None,
    dead_letter_topic: str | None,
    schema_registry: str,
    avro_schema: Path | None,
    kafka_config: Path | None,
    excluded_names: tuple[str, ...],
    ignore_unknown_fields: bool,
    fields: tuple[str, ...],
    skip_to: tuple[tuple[int, int], ...],
    stream_id: str,
    accept_unknown_topic: bool,
    table_name: str,
    **notation_options: Any,
) -> None:
    """Stream a Kafka topic of JSON or Avro records into TABLE, each record once, until SIGINT or SIGTERM."""
    registry_source = click.get_current_context().get_parameter_source("schema_registry")
    if "@" in schema_registry and registry_source is click.core.ParameterSource.COMMANDLINE:
        message = f"other users can read the credentials in --schema-registry; set {_REGISTRY_VARIABLE} instead"
        raise click.UsageError(message)
    if schema_registry and avro_schema:
        raise click.UsageError("pass either --schema-registry or --avro-schema")
    if dead_letter_topic == topic:
        raise click.UsageError("--dead-letter-topic must differ from --topic")
    notation = Notation(is_uniform=False, excluded_names=frozenset(excluded_names), **notation_options)
    converter = AvroConverter(avro_schema.read_text() if avro_schema else None, schema_registry, bool(fields))
    convert_to_json = converter.convert_value if schema_registry or avro_schema else None
    decoder = RecordDecoder(notation, convert_to_json, parse_field_options(fields), ignore_unknown_fields)
    properties = (_read_properties(kafka_config) if kafka_config else {}) | {"bootstrap.servers": brokers}
    subscription = Subscription(
        properties, topic, group, dead_letter_topic, stream_id, dict(skip_to), accept_unknown_topic
    )
    stop_event = threading.Event()

    def request_stop(number: int, _: object) -> None:
        signal.signal(number, signal.SIG_DFL)
        stop_event.set()

    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, request_stop)
    gc.set_threshold(1_000_000)  # Above the records of a round, which collections would traverse repeatedly.
    schema = client.get_table(table_name)
    decoder.create_selector(schema, notation)
    try:
        TopicConsumer(client, schema, subscription, decoder).run_rounds(stop_event.is_set)
    except KafkaException as error:
        raise click.ClickException(f"topic {topic} at {brokers}: {error.args[0].str()}") from None


def _read_properties(path: Path) -> dict[str, str]:
    properties = {}
    for number, line in enumerate(map(str.strip, path.read_text().splitlines()), 1):
        if line and not line.startswith("#"):
            name, separator, value = line.partition("=")
            if not separator or not re.fullmatch(r"[\w.-]+\s*", name):  # librdkafka would print a secret in `name`.
                raise click.BadParameter(f"line {number} is not NAME=VALUE", param_hint="--kafka-config")
            properties[name.strip()] = value.strip()
    return properties
