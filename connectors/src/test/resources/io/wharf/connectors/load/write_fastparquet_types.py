"""Writes the fastparquet inputs of ParquetFileTest to the current directory. Needs fastparquet 2025.12."""

import fastparquet
import numpy as np
import pandas as pd

TIMEDELTAS = pd.Series(np.array([-200_000], "timedelta64[s]"))
DATETIMES = pd.Series(np.array([1_700_000_000], "datetime64[s]"))
COLUMNS = {
    "timedelta_category": TIMEDELTAS.astype("category"),
    "datetime_category": DATETIMES.astype("category"),
    "timedelta_nat": pd.Series([pd.NaT], dtype="timedelta64[us]"),
    "datetime_nat": pd.Series([pd.NaT], dtype="datetime64[ns]"),
    "float_na": pd.Series([None], dtype="Float64"),
    "object_integer": pd.Series([7], dtype=object),
    "instant": DATETIMES.dt.as_unit("ns").dt.tz_localize("UTC"),
}
for unit in ["s", "ms", "us", "ns"]:
    COLUMNS[f"timedelta_{unit}"] = TIMEDELTAS.dt.as_unit(unit)
    COLUMNS[f"datetime_{unit}"] = DATETIMES.dt.as_unit(unit)

for physical_type in ["int64", "int96"]:
    fastparquet.write(f"fastparquet-{physical_type}.parquet", pd.DataFrame(COLUMNS), times=physical_type, has_nulls="infer")
