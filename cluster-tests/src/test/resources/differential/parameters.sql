CREATE TABLE t (a int PRIMARY KEY, b varchar(9), c numeric(10,2), d date, e timestamptz, f uuid, g int[], h jsonb, i char(2));
INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?); -- describe
INSERT INTO t (a, b) VALUES (?, ?), (?, ?) ON CONFLICT (a) DO UPDATE SET c = t.c + ? WHERE t.d < ? RETURNING a, ?; -- describe
INSERT INTO t (a, d) SELECT ?, ?; -- describe
UPDATE t SET b = ?, c = c * ? WHERE a = ? AND f = ?; -- describe
DELETE FROM t WHERE a = ANY (?) OR b IN (?, ?) OR i = ?; -- describe
MERGE INTO t USING (VALUES (?::int, ?)) s (a, b) ON t.a = s.a WHEN MATCHED AND ? THEN UPDATE SET d = ?; -- describe
SELECT ?; -- describe
SELECT ?::bigint, ?::numeric(4,1), ? || b, lower(?), a + ?, coalesce(?, c), CASE WHEN ? THEN ? ELSE d END FROM t; -- describe
SELECT a FROM t WHERE b = ? AND b LIKE ? AND c > ? AND d BETWEEN ? AND ? AND e > now() - ?::interval LIMIT ? OFFSET ?; -- describe
SELECT a FROM t WHERE ? = ANY (g) AND g @> ? AND h ->> ? = ? AND (a, d) > (?, ?) AND ? IN (SELECT a FROM t); -- describe
SELECT ? = ?; -- describe
SELECT a FROM t UNION SELECT ?; -- describe
SELECT date_trunc(?, e), lag(a, ?) OVER (ROWS ? PRECEDING) FROM t; -- describe
SELECT * FROM generate_series(1, ?); -- describe
SELECT ? IS NULL; -- describe
SELECT ? + ?; -- describe
