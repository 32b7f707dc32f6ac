"""`draftmark sql`: runs one statement."""

import re
import sys
from dataclasses import fields, replace
from datetime import date
from decimal import Decimal

import click
import msgspec
import pyarrow as pa

from draftmark.cli.connection import pass_client
from draftmark.cli.terminal import escape_unprintable
from draftmark.client import Answer, Client

# Spreadsheets also accept the fullwidth forms of =, +, - and @, and may trim white space first.
_FORMULA = re.compile(r"(?:\s*[=+\-@\uff1d\uff0b\uff0d\uff20]|[\t\r]).", re.DOTALL)
_CSV_SEPARATOR = re.compile(r'[",;]')
# Control, line break and text direction characters that JSON does not require to be escaped.
_JSON_CONTROL = re.compile(r"[\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


@click.command()
@pass_client
@click.option("--format", "output_format", type=click.Choice(["table", "csv", "json"]), default="table")
@click.option("--mode", type=click.Choice(["auto", "model", "exact"]), help="Default: auto.")
@click.option("--confidence", type=float, help="0.95 (default) to 0.999.")
@click.option("--max-error", type=float, help="Target relative half-width. Default: 0.02.")
@click.option("--max-absolute-error", type=float, help="A half-width that also meets the target. Default: 0.")
@click.option("--timeout-ms", type=float)
@click.option("--min-watermark", help="Wait for this watermark.")
@click.option("--as-of", help="With --mode exact: cover precisely this watermark.")
@click.option("--time-zone", help="Default: UTC.")
@click.option("--idempotency-key", help="With an INSERT: a repetition with this key stores each row once.")
@click.argument("statement")
def sql(client: Client, output_format: str, statement: str, **options: object) -> None:
    """Run one SQL STATEMENT, or with "-" the one on standard input."""
    answer = client.query(sys.stdin.read() if statement == "-" else statement, **options)
    # Through text, so that the REAL 0.7 does not become 0.699999988079071.
    columns = [
        item.cast(pa.string()).cast(pa.float64()) if item.type == pa.float32() else item
        for item in answer.table.columns
    ]
    answer = replace(answer, table=pa.table(columns, answer.columns))
    if output_format == "json":
        click.echo(_encode_json(answer))
    elif not answer.columns:
        click.echo(answer.command)
    elif output_format == "csv":
        is_terminal = sys.stdout.isatty()
        rows = ([_format_csv_field(value, is_terminal) for value in row] for row in [answer.columns, *answer.rows])
        # A row of one NULL is quoted, since readers skip a blank line.
        click.echo("".join((",".join(row) or '""') + "\n" for row in rows).encode(), nl=False)
        click.echo(_describe_answer(answer), err=True)
    else:
        click.echo(_format_table(answer))
        click.echo(_describe_answer(answer))


def _encode_json(answer: Answer) -> bytes:
    """Return the same document as POST /v1/query."""
    values = {field.name: getattr(answer, field.name) for field in fields(answer) if field.name != "table"}
    document = {"columns": answer.columns, "rows": answer.rows} | values
    encoded = msgspec.json.Encoder(decimal_format="number").encode(
        {name: value for name, value in document.items() if value is not None}
    )
    return _JSON_CONTROL.sub(lambda match: f"\\u{ord(match[0]):04x}", encoded.decode()).encode()


def _format_value(value: object) -> str:
    if isinstance(value, bool):
        return "true" if value else "false"
    return f"{value:f}" if isinstance(value, Decimal) else str(value)


def _format_csv_field(value: object, is_terminal: bool) -> str:
    """Unlike the csv module, this quotes every kind of line break, and tells empty text from NULL."""
    if not isinstance(value, str):
        return "" if value is None else value.isoformat() if isinstance(value, date) else _format_value(value)
    text = "'" + value if _FORMULA.match(value) else value
    text = escape_unprintable(text) if is_terminal else text
    if text and text.isprintable() and not _CSV_SEPARATOR.search(text):
        return text
    return '"' + text.replace('"', '""') + '"'


def _format_cell(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.2f}".removesuffix(".00") if 1e4 <= abs(value) < 1e15 else f"{value:.6g}"
    return "NULL" if value is None else escape_unprintable(_format_value(value))


def _format_table(answer: Answer) -> str:
    columns = []
    for name, column in zip(answer.columns, answer.table.columns, strict=True):
        values = column.to_pylist()
        cells = [_format_cell(value) for value in (name, *values)]
        width = max(map(len, cells))
        is_number = any(isinstance(value, int | float | Decimal) for value in values)
        padded = [cell.rjust(width) if is_number else cell.ljust(width) for cell in cells]
        columns.append([padded[0], "-" * width, *padded[1:]])
    return "\n".join("  ".join(row).rstrip() for row in zip(*columns, strict=True))


def _describe_answer(answer: Answer) -> str:
    row_count = answer.table.num_rows
    parts = [
        f"{row_count:,} row{'' if row_count == 1 else 's'}",
        f"confidence {answer.confidence}",
        f"watermark {answer.watermark}",
        f"status {answer.status}",
    ]
    if answer.lagging_shards:
        parts.append(f"lagging shards {', '.join(answer.lagging_shards)}")
    if answer.retained_since:
        parts.append(f"retained since {answer.retained_since}")
    if not answer.max_error_met:
        parts.append("max_error not met")
    return f"({'; '.join(parts)})"
