CREATE TYPE stage AS ENUM ('new', 'done');
ALTER TYPE stage ADD VALUE 'open' BEFORE 'done';
CREATE DOMAIN weight AS int CHECK (VALUE > 0);
CREATE FUNCTION double_weight(w int) RETURNS int IMMUTABLE RETURN w * 2;
CREATE SEQUENCE tickets START 5 INCREMENT 5;
CREATE TABLE depots (id int PRIMARY KEY, name text UNIQUE, network cidr, doors int4range);
CREATE TABLE parcels (
    id int PRIMARY KEY, depot_id int REFERENCES depots ON DELETE CASCADE, stage stage, weight weight, value numeric,
    doubled int GENERATED ALWAYS AS (double_weight(weight)) STORED);
CREATE INDEX ON parcels (depot_id, weight) INCLUDE (stage);
INSERT INTO depots SELECT n, 'd' || n, ('10.' || n || '.0.0/16')::cidr, int4range(n, 2 * n) FROM generate_series(1, 9) n;
INSERT INTO parcels SELECT n, n % 9 + 1, (ARRAY['new', 'open', 'done'])[n % 3 + 1]::stage, n % 7 + 1, n % 5 * 1e30 FROM generate_series(1, 20000) n;
CREATE MATERIALIZED VIEW totals AS SELECT stage, sum(doubled) AS total FROM parcels GROUP BY stage;
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY;
CREATE POLICY light ON parcels USING (weight < 3);
GRANT SELECT (id, weight) ON parcels TO PUBLIC;

CREATE TABLE scans (day int, note text) PARTITION BY RANGE (day);
CREATE TABLE early_scans PARTITION OF scans FOR VALUES FROM (0) TO (10);
CREATE TABLE other_scans PARTITION OF scans DEFAULT;
INSERT INTO scans VALUES (1, 'a'), (20, 'b');

-- A bulk update and a point update, which write partial rows.
SELECT 'CREATE TABLE wide (id int PRIMARY KEY, ' || string_agg('c' || n || ' int DEFAULT ' || n, ', ' ORDER BY n) || ')' FROM generate_series(1, 50) n \gexec
INSERT INTO wide (id, c50) SELECT n, n % 11 FROM generate_series(1, 60000) n;
UPDATE wide SET c1 = c50 + 1 WHERE id % 5 = 0;
UPDATE wide SET c2 = NULL WHERE id IN (5, 6);
