"""Writes two inputs of ParquetFileTest to the current directory. Needs pyarrow."""

import uuid
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

WIDE_DECIMAL = Decimal("-1234567890.12345678901234567890123456789012345678")
RECORD_TYPE = pa.struct(
    [("a b", pa.decimal256(76, 38)), ('q"', pa.binary()), ("m", pa.map_(pa.string(), pa.list_(pa.duration("ms"))))]
)
COLUMNS = {
    "wide_decimal": pa.array([WIDE_DECIMAL], pa.decimal256(76, 38)),
    "duration_s": pa.array([90], pa.duration("s")),
    "duration_ns": pa.array([-90_000_000_999], pa.duration("ns")),
    "durations": pa.array([[90, None]], pa.list_(pa.duration("s"))),
    "utf8_binary": pa.array(["Zürich\\x41".encode()]),
    "other_binary": pa.array([b"\xff\x00"]),
    "uuid_binary": pa.array([uuid.UUID(int=5).bytes], pa.binary(16)),
    "float32": pa.array([0.1], pa.float32()),
    "float64": pa.array([2.0**62]),
    "uint64": pa.array([2**64 - 1], pa.uint64()),
    "int96": pa.array([1_700_000_000_123_456_789], pa.timestamp("ns")),
    "tokyo_midnight": pa.array([1_704_034_800], pa.timestamp("s", "Asia/Tokyo")),
    "time_ns": pa.array([3_600_123_456_789], pa.time64("ns")),
    "bc_date": pa.array([-800_000], pa.date32()),
    "bool8": pa.ExtensionArray.from_storage(pa.bool8(), pa.array([2], pa.int8())),
    "tensor": pa.array([[1, 2, 3, 4]], pa.fixed_shape_tensor(pa.int8(), [2, 2])),
    "record": pa.array([{"a b": WIDE_DECIMAL, 'q"': "ü".encode(), "m": [("k", [1500])]}], RECORD_TYPE),
    "null_fields": pa.array([[[{"x": None}, None, {"x": 1}]]]),
    "duplicate_keys": pa.array([[("a", 1), ("a", 2)]], pa.map_(pa.string(), pa.int8())),
    "duplicate_fields": pa.array([{"a": 1, "A": 2}]),
    "invalid_string": pa.array([b"\xff"]).view(pa.string()),
}

pq.write_table(pa.table(COLUMNS), "arrow-types.parquet", use_deprecated_int96_timestamps=True)
pq.write_table(
    pa.table({"price": pa.array([Decimal("1.50")], pa.decimal128(18, 2))}),
    "byte-stream-split.parquet",
    use_dictionary=False,
    column_encoding="BYTE_STREAM_SPLIT",
)
