"""`draftmark sql`: runs one statement."""

import csv
import io
import sys
from dataclasses import fields
from datetime import date
from decimal import Decimal

import click
import msgspec

from draftmark.cli.connection import pass_client
from draftmark.client import Answer, Client

_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r")


@click.command()
@pass_client
@click.option("--format", "output_format", type=click.Choice(["table", "csv", "json"]), default="table")
@click.option("--mode", type=click.Choice(["auto", "model", "exact"]), help="Default: auto.")
@click.option("--confidence", type=float, help="0.95 (default) to 0.999.")
@click.option("--max-error", type=float, help="Target relative half-width. Default: 0.02.")
@click.option("--timeout-ms", type=float)
@click.option("--min-watermark", help="Wait for this watermark.")
@click.option("--as-of", help="With --mode exact: cover precisely this watermark.")
@click.option("--time-zone", help="Default: UTC.")
@click.argument("statement")
def sql(client: Client, output_format: str, statement: str, **options: object) -> None:
    """Run one SQL STATEMENT, or with "-" the one on standard input."""
    answer = client.query(sys.stdin.read() if statement == "-" else statement, **options)
    if output_format == "json":
        click.echo(_encode_json(answer))
    elif not answer.columns:
        click.echo(answer.command)
    elif output_format == "csv":
        output = io.StringIO()
        writer = csv.writer(output, lineterminator="\n")
        writer.writerows([_format_csv_value(value) for value in row] for row in [answer.columns, *answer.rows])
        click.echo(output.getvalue().encode(), nl=False)
        click.echo(_describe_answer(answer), err=True)
    else:
        click.echo(_format_table(answer))
        click.echo(_describe_answer(answer))


def _encode_json(answer: Answer) -> bytes:
    """Return the same document as POST /v1/query."""
    values = {field.name: getattr(answer, field.name) for field in fields(answer) if field.name != "table"}
    document = {"columns": answer.columns, "rows": answer.rows} | values
    return msgspec.json.Encoder(decimal_format="number").encode(
        {name: value for name, value in document.items() if value is not None}
    )


def _format_csv_value(value: object) -> object:
    if isinstance(value, str) and len(value) > 1 and value.startswith(_FORMULA_PREFIXES):
        return "'" + value  # A spreadsheet would otherwise evaluate it.
    return value.isoformat() if isinstance(value, date) else value


def _format_cell(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.2f}".removesuffix(".00") if 1e4 <= abs(value) < 1e15 else f"{value:.6g}"
    text = "NULL" if value is None else str(value)
    return text if text.isprintable() else repr(text)[1:-1]  # Stored text must not control the terminal.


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
