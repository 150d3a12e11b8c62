"""asyncpg against the server that the PG* environment variables name."""

import asyncio
import datetime
import ipaddress
import unittest

import asyncpg


class AsyncpgTest(unittest.IsolatedAsyncioTestCase):
    async def test_type_lookup_does_not_abort_the_transaction(self):
        connection = await asyncpg.connect()
        self.addAsyncCleanup(connection.close)
        async with connection.transaction():
            self.assertEqual(await connection.fetchval("SELECT $1::bigint[]", [1, 2]), [1, 2])

    async def test_enum_is_a_parameter_and_a_copied_column(self):
        connection = await asyncpg.connect()
        self.addAsyncCleanup(connection.close)
        await connection.execute("CREATE TYPE urgency AS ENUM ('low', 'high'); CREATE TABLE alerts (urgency urgency)")
        await connection.execute("INSERT INTO alerts VALUES ($1)", "high")
        await connection.copy_records_to_table("alerts", records=[("low",)])
        with self.assertRaises(asyncpg.InvalidTextRepresentationError):
            await connection.copy_records_to_table("alerts", records=[("unknown",)])
        self.assertEqual(await connection.fetchval("SELECT array_agg(urgency) FROM alerts WHERE urgency > $1", "low"), ["high"])

    async def test_addresses_and_ranges_have_binary_formats(self):
        connection = await asyncpg.connect()
        self.addAsyncCleanup(connection.close)
        for type_name, value, text in (
            ("inet", ipaddress.ip_interface("10.0.0.1/8"), "10.0.0.1/8"),
            ("cidr", ipaddress.ip_network("2001:db8::/32"), "2001:db8::/32"),
            ("int4range", asyncpg.Range(-1, 5), "[-1,5)"),
            ("int8range", asyncpg.Range(empty=True), "empty"),
            ("daterange", asyncpg.Range(datetime.date(2024, 1, 2), None), "[2024-01-02,)"),
        ):
            row = await connection.fetchrow(f"SELECT $1::{type_name}, $1::text", value)
            self.assertEqual(tuple(row), (value, text))

    async def test_pool_resets_a_released_connection(self):
        async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
            await pool.execute("SELECT pg_advisory_lock(1); SET search_path = other")
            self.assertEqual(await pool.fetchval("SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid()"), 0)
            self.assertEqual(await pool.fetchval("SHOW search_path"), '"$user", public')

    async def test_transaction_lock_serializes_increments(self):
        async def increment_counter(pool):
            async with pool.acquire() as connection, connection.transaction():
                await connection.execute("SELECT pg_advisory_xact_lock($1)", 7)
                value = await connection.fetchval("SELECT value FROM pooled_counter")
                await connection.execute("UPDATE pooled_counter SET value = $1", value + 1)

        async with asyncpg.create_pool(min_size=4, max_size=4) as pool:
            await pool.execute("CREATE TABLE pooled_counter AS SELECT 0 AS value")
            await asyncio.gather(*(increment_counter(pool) for _ in range(20)))
            self.assertEqual(await pool.fetchval("DELETE FROM pooled_counter RETURNING value"), 20)


if __name__ == "__main__":
    unittest.main()
