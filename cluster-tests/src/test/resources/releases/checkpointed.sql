CREATE TABLE all_types (
  id bigint PRIMARY KEY, flag boolean, small smallint, regular integer, single real, wide double precision,
  plain numeric, amount numeric(20,2), narrow numeric(9,3), widest numeric(38,10),
  note text, label varchar(20), code char(4), day date, clock time, moment timestamp, instant timestamptz, span interval,
  token uuid, payload bytea, document json, attributes jsonb, numbers integer[], words text[], obsolete text);
CREATE VIEW generated_rows AS
SELECT n::bigint AS id, n % 2 = 0 AS flag, (n % 9 - 4)::smallint AS small, nullif(n % 7, 0) * 300000000 AS regular,
  (n % 5 * 0.25)::real AS single, (n % 11 * -0.125)::double precision AS wide,
  (n % 13 * 1234567.000001 - 5000000)::numeric AS plain, (n % 17 * 50000000000000000.01)::numeric(20,2) AS amount,
  (n % 3 * -1.125)::numeric(9,3) AS narrow, (n % 4 * 1234567890123456789012.0123456789)::numeric(38,10) AS widest,
  'Zürich ' || nullif(n % 6, 0) AS note, repeat('x', n % 3) AS label, 'c' || n % 8 AS code, date '1999-12-25' + n % 10 AS day,
  ('23:59:0' || n % 10 || '.000001')::time AS clock, timestamp '1969-12-31 23:00:00.5' + n % 5 * interval '1 hour' AS moment,
  timestamptz '2024-03-31 00:30+00' + n % 4 * interval '1 hour' AS instant, (n % 3 || ' months -2 days 00:00:03.5')::interval AS span,
  md5((n % 5)::text)::uuid AS token, ('\x00ff0' || n % 10)::bytea AS payload, ('{"b": 1,  "a": ' || n % 3 || '}')::json AS document,
  ('{"b": [null], "a": ' || n % 3 || '}')::jsonb AS attributes, ARRAY[n % 3, NULL] AS numbers, ARRAY['a,b', 'w' || n % 2] AS words
FROM generate_series(1, 9200) AS n;
-- More than 8,192 rows are committed as a file, and fewer are committed inline.
INSERT INTO all_types SELECT *, 'obsolete' FROM generated_rows WHERE id <= 9000;
INSERT INTO all_types SELECT *, 'obsolete' FROM generated_rows WHERE id BETWEEN 9001 AND 9050;
INSERT INTO all_types (id) VALUES (-1);
INSERT INTO all_types (id, single, wide, day, moment) VALUES (-9223372036854775807, 'NaN', '-Infinity', 'infinity', '-infinity');
UPDATE all_types SET plain = plain + 0.5, note = 'updated' WHERE id % 1000 = 1;
DELETE FROM all_types WHERE id % 100 = 7;
ALTER TABLE all_types DROP COLUMN obsolete;
ALTER TABLE all_types ADD COLUMN added numeric DEFAULT 1.5;

CREATE TABLE integer_keys (id integer PRIMARY KEY, quantity integer NOT NULL DEFAULT 7 CHECK (quantity >= 0));
CREATE TABLE uuid_keys (id uuid PRIMARY KEY, quantity integer);
CREATE TABLE composite_keys (region text, day date, rate numeric, quantity integer, PRIMARY KEY (region, day, rate));
CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY, number serial, note text);
INSERT INTO integer_keys SELECT n - 50, n FROM generate_series(1, 100) AS n;
INSERT INTO uuid_keys SELECT md5(n::text)::uuid, n FROM generate_series(1, 100) AS n;
INSERT INTO composite_keys SELECT 'a long common region prefix ' || n % 3, date '2024-01-01' + n, n * 0.5, n FROM generate_series(1, 100) AS n;
-- A change of the definition seals the inline rows, which are then flushed.
ALTER TABLE integer_keys ALTER quantity SET DEFAULT 8;
ALTER TABLE uuid_keys ALTER quantity SET DEFAULT 8;
ALTER TABLE composite_keys ALTER quantity SET DEFAULT 8;
INSERT INTO events (note) VALUES ('first'), ('second');
CREATE VIEW totals AS SELECT flag, count(*) AS row_count, sum(amount) AS amount FROM all_types GROUP BY flag;

GRANT SELECT ON totals, uuid_keys TO analysts;
GRANT SELECT, INSERT ON integer_keys TO loader;
GRANT CREATE ON DATABASE :DBNAME TO loader;
\setenv PGPASSWORD loader
\connect - loader
CREATE SCHEMA staging;
CREATE TABLE staging.batches (id integer PRIMARY KEY);
INSERT INTO staging.batches VALUES (1), (2);
CREATE VIEW staging.quantities AS SELECT sum(quantity) AS quantity FROM integer_keys;
GRANT USAGE ON SCHEMA staging TO PUBLIC;
GRANT SELECT ON staging.quantities TO maria;
