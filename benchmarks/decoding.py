"""Rows decoded per CPU second, by format and batch size. Usage: python -m benchmarks.decoding"""

import io
import statistics
import time

import msgspec
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from draftmark.bench.freight import FreightGenerator
from draftmark.ingest.decoding import decode_rows

ARROW = "application/vnd.apache.arrow.stream"


def encode_arrow(table: pa.Table) -> bytes:
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue()


def encode_bodies(table: pa.Table) -> dict[str, tuple[bytes, str]]:
    fields = [field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field for field in table.schema]
    plain = table.cast(pa.schema(fields))
    parquet, csv = io.BytesIO(), io.BytesIO()
    pyarrow.parquet.write_table(plain, parquet)
    pyarrow.csv.write_csv(plain, csv)
    return {
        "Arrow": (encode_arrow(table), ARROW),
        "Arrow without dictionaries": (encode_arrow(plain), ARROW),
        "Parquet": (parquet.getvalue(), "application/vnd.apache.parquet"),
        "CSV": (csv.getvalue(), "text/csv"),
        "CSV with decimal commas": (csv.getvalue().replace(b",", b";").replace(b".", b","), "text/csv"),
        "NDJSON": (msgspec.json.Encoder().encode_lines(plain.to_pylist()), "application/x-ndjson"),
    }


def main() -> None:
    generator = FreightGenerator(1, 10_000_000)
    for row_count in (100, 65_536, 1_000_000):
        expected = decode_rows(generator.schema, encode_arrow(generator.generate_batch(0, row_count)), ARROW)
        for name, (body, content_type) in encode_bodies(expected).items():
            rates = []
            for _ in range(7):
                started_s = time.process_time()
                rows = decode_rows(generator.schema, body, content_type)
                rates.append(row_count / (time.process_time() - started_s) / 1e6)
                assert rows.equals(expected)
            print(
                f"{row_count:9,} rows, {name:26} {statistics.median(rates):6.2f}M rows/s, slowest {min(rates):.2f}M",
                flush=True,
            )


if __name__ == "__main__":
    main()
