"""Tests psycopg 3 against the server that the PG* environment variables name."""

import datetime
import decimal
import unittest
import uuid

import psycopg
from psycopg.types.json import Jsonb

SAMPLE_VALUES = [
    2**40,
    1.5,
    decimal.Decimal("12.340"),
    "é'x",
    True,
    datetime.date(2024, 2, 29),
    datetime.datetime(2024, 1, 2, 3, 4, 5, 6),
    datetime.datetime(2024, 1, 2, 3, 4, 5, tzinfo=datetime.UTC),
    datetime.time(1, 2),
    datetime.timedelta(days=1, seconds=3),
    uuid.UUID(int=7),
    b"\0\1",
    [1, 2, None],
    None,
]
ROW_COUNT = 1000


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect())
        self.connection.execute("CREATE TEMP TABLE parcels (id int PRIMARY KEY, label text)")
        self.connection.cursor().executemany(
            "INSERT INTO parcels VALUES (%s, %s)", [(index, f"p{index}") for index in range(ROW_COUNT)]
        )
        self.connection.commit()

    def fetch_value(self, query, parameters=None, **options):
        return self.connection.execute(query, parameters, **options).fetchone()[0]

    def test_values_round_trip_in_text_and_binary(self):
        for placeholder, binary in ("%t", False), ("%b", True):
            for value in SAMPLE_VALUES:
                with self.subTest(value=value, binary=binary):
                    self.assertEqual(self.fetch_value("SELECT " + placeholder, [value], binary=binary), value)
            self.assertEqual(self.fetch_value("SELECT " + placeholder, [Jsonb({"a": [1]})]), {"a": [1]})

    def test_prepared_statement_takes_lists(self):
        for id_count in range(10):
            ids = list(range(id_count))
            self.assertEqual(self.fetch_value("SELECT count(*) FROM parcels WHERE id = ANY(%s)", [ids]), id_count)

    def test_server_side_cursor_fetches_all_rows(self):
        with self.connection.cursor(name="parcel ids") as cursor:
            cursor.execute("SELECT id FROM parcels WHERE id >= %s ORDER BY id", [10])
            self.assertEqual([column.name for column in cursor.description], ["id"])
            self.assertEqual([row[0] for row in cursor], list(range(10, ROW_COUNT)))

    def test_cursor_with_hold_outlives_its_transaction(self):
        with self.connection.cursor(name="held", withhold=True, binary=True) as cursor:
            cursor.execute("SELECT id FROM parcels ORDER BY id")
            self.connection.commit()
            self.assertEqual(cursor.fetchmany(2), [(0,), (1,)])
            self.assertEqual(self.connection.execute("SELECT name, is_holdable FROM pg_cursors").fetchall(), [("held", True)])
        self.assertEqual(self.fetch_value("SELECT count(*) FROM pg_cursors"), 0)

    def test_copy_writes_and_reads_rows(self):
        cursor = self.connection.cursor()
        with cursor.copy("COPY parcels FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "text"])
            copy.write_row((-1, "a\tb\n"))
        with cursor.copy("COPY (SELECT * FROM parcels WHERE id < %s) TO STDOUT", [0]) as copy:
            self.assertEqual(list(copy.rows()), [("-1", "a\tb\n")])

    def test_binary_copy_sends_header_with_first_row(self):
        for row_count in (0, 2):
            query = "COPY (SELECT generate_series(1, %s)) TO STDOUT (FORMAT binary)"
            with self.connection.cursor().copy(query, [row_count]) as copy:
                copy.set_types(["int4"])
                self.assertEqual(list(copy.rows()), [(1,), (2,)][:row_count])

    def test_binary_regclass_is_oid(self):
        cursor = self.connection.execute("SELECT 'parcels'::regclass, 'parcels'::regclass::oid", binary=True)
        regclass_bytes, expected_oid = cursor.fetchone()
        self.assertEqual(regclass_bytes, expected_oid.to_bytes(4, "big"))

    def test_nested_transaction_rolls_back_to_its_savepoint(self):
        with self.connection.transaction():
            self.connection.execute("DELETE FROM parcels WHERE id > 0")
            with self.assertRaises(psycopg.errors.UniqueViolation), self.connection.transaction():
                self.connection.execute("INSERT INTO parcels VALUES (1), (0)")
        self.assertEqual(self.fetch_value("SELECT count(*) FROM parcels"), 1)

    def test_failed_commit_of_a_flushed_pipeline_closes_the_connection(self):
        other = self.enterContext(psycopg.connect(autocommit=True))
        other.execute("CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)")
        self.addCleanup(other.execute, "DROP TABLE counters")
        client = psycopg.connect(autocommit=True)
        self.addCleanup(client.close)
        increment_sql = "UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value"
        with self.assertRaises(psycopg.OperationalError), client.pipeline():
            self.assertEqual(client.execute(increment_sql).fetchone(), (1,))
            other.execute(increment_sql)
        with self.assertRaises(psycopg.OperationalError):
            client.cursor().executemany(increment_sql, [()], returning=True)
        self.assertTrue(client.closed)
        self.assertEqual(other.execute(increment_sql).fetchone(), (2,))

    def test_statement_timeout_cancels_a_query(self):
        self.connection.execute("SELECT set_config('statement_timeout', %s, true)", ["100"])
        with self.assertRaises(psycopg.errors.QueryCanceled):
            self.connection.execute("SELECT pg_sleep(60)")
        self.connection.rollback()
        self.assertEqual(self.fetch_value("SHOW statement_timeout"), "0")


if __name__ == "__main__":
    unittest.main()
