"""Writes the Parquet files of parquet_test.go. Run it in this folder, with duckdb, pyarrow and polars installed."""

import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq

for name, columns in {
    "deltas": """printf('%02d', i) id, (1512093000 * (1 - i % 2 * 2) + i)::integer a, (3000000000 + i)::uinteger b
        from range(40) t(i)""",
    "ends": "1 id, '24:00'::time a, 'infinity'::date b, '-infinity'::timestamp c, '10:00:00+02'::timetz d",
    "variant": "1 id, 1::variant a",
    "geometry": "1 id, 'POINT (1 2)'::geometry a",
    "reordered": """'61' "Value", 'k' "key", '8s' "timestamp", 'q' qualifier, 'f' "family" """,
}.items():
    duckdb.sql(f"copy (select {columns}) to '{name}.parquet' (parquet_version v2)")

table = pa.table(
    {
        "id": [1],
        "a": pa.array([21.5]).cast(pa.float16()),
        "b": pa.array([2**63 - 1], pa.timestamp("ms", "UTC")),
        "c": pa.array([[1500]], pa.list_(pa.duration("ms"))),
    }
)
with pq.ParquetWriter("arrow.parquet", table.schema) as writer:
    writer.write_table(table.slice(0, 0))
    writer.write_table(table)

polars.DataFrame({"id": [1], "a": polars.Series([1], dtype=polars.Int128)}).write_parquet("int128.parquet")
