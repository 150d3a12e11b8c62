"""Tests SQLAlchemy and pandas against the server that the PG* environment variables name."""

import unittest

import pandas
import sqlalchemy
from pandas.testing import assert_frame_equal


class SqlAlchemyPandasTest(unittest.TestCase):
    def setUp(self):
        engine = sqlalchemy.create_engine("postgresql+psycopg://", pool_pre_ping=True)
        self.addCleanup(engine.dispose)
        # Closing the connection rolls back everything that a test created.
        self.connection = self.enterContext(engine.connect())
        self.connection.exec_driver_sql("CREATE SCHEMA freight")

    def test_reflection_returns_the_declared_schema(self):
        self.connection.exec_driver_sql(
            """CREATE TABLE freight.rates (
                   lane varchar(10), day date, price numeric(10, 2) NOT NULL DEFAULT 0, tags text[],
                   PRIMARY KEY (day, lane));
               CREATE INDEX by_price ON freight.rates (price DESC, lower(lane));
               CREATE VIEW freight.lanes AS SELECT lane FROM freight.rates"""
        )
        metadata = sqlalchemy.MetaData(schema="freight")
        metadata.reflect(self.connection, views=True)
        self.assertEqual(sorted(metadata.tables), ["freight.lanes", "freight.rates"])
        rates = metadata.tables["freight.rates"]
        self.assertEqual(
            [(column.name, column.type.compile(self.connection.dialect), column.nullable) for column in rates.columns],
            [("lane", "VARCHAR(10)", False), ("day", "DATE", False), ("price", "NUMERIC(10, 2)", False), ("tags", "TEXT[]", True)],
        )
        self.assertEqual(rates.primary_key.columns.keys(), ["day", "lane"])
        self.assertEqual(rates.columns.price.server_default.arg.text, "0")
        [index] = sqlalchemy.inspect(self.connection).get_indexes("rates", schema="freight")
        self.assertEqual(index["expressions"], ["price", "lower(lane)"])
        self.assertEqual(index["column_sorting"], {"price": ("desc",)})
        self.assertFalse(sqlalchemy.inspect(self.connection).has_table("lanes"))

    def test_data_frame_round_trips(self):
        row_count = 300
        expected = pandas.DataFrame(
            {
                "Order Id": range(row_count),
                "weight": [1.5, None, -2.25] * (row_count // 3),
                "city": ["Köln", None, ""] * (row_count // 3),
                "created": pandas.date_range("2024-03-31", periods=row_count, freq="min", tz="UTC", unit="us"),
                "fragile": [True, False] * (row_count // 2),
            }
        ).set_index("Order Id")
        expected.to_sql("orders", self.connection, schema="freight")
        expected[:100].to_sql("orders", self.connection, schema="freight", if_exists="replace")
        expected[100:].to_sql("orders", self.connection, schema="freight", if_exists="append", method="multi")

        table = pandas.read_sql_table("orders", self.connection, schema="freight", index_col="Order Id")
        assert_frame_equal(table.sort_index(), expected)
        chunks = pandas.read_sql(
            sqlalchemy.text('SELECT * FROM freight.orders WHERE "Order Id" >= :first_id ORDER BY 1'),
            self.connection.execution_options(stream_results=True),
            params={"first_id": 30},
            index_col="Order Id",
            chunksize=100,
        )
        assert_frame_equal(pandas.concat(chunks), expected[30:])


if __name__ == "__main__":
    unittest.main()
