-- Definitions that 72a5b8e evaluates, although a later release rejects their expressions in a query.
CREATE TABLE parcels (
  weight int CHECK (CASE WHEN weight >= 0 THEN weight < 100 ELSE 1 / 0 = 1 END),
  label jsonb CHECK (greatest(label, '0') IS NOT NULL),
  fraction float8 DEFAULT 0.5,
  priority int DEFAULT CASE WHEN random() < 2 THEN 1 ELSE 1 / 0 END,
  codes jsonb[] DEFAULT array_sort('{11,9}'::jsonb[]));
INSERT INTO parcels (weight, label) VALUES (1, '9'), (2, '11');
CREATE VIEW guarded AS SELECT coalesce(weight, 1 / 0) AS weight FROM parcels;
CREATE VIEW nested AS SELECT sum(CASE WHEN weight > 0 THEN weight ELSE 40000::smallint END) AS total FROM guarded;
CREATE VIEW compared AS
SELECT weight, greatest(label, '10') AS upper, least(ARRAY[label], '{10}') AS lower, array_sort(ARRAY[label, '10']) AS sorted,
  max(ARRAY[label]) OVER (ORDER BY weight) AS running, greatest(label::json, '10') AS last_text
FROM parcels;
CREATE VIEW aggregated AS
SELECT min(ARRAY[label]), max(ARRAY[label, NULL]), max(ARRAY[label]) FILTER (WHERE weight < 0) AS absent FROM parcels;
CREATE VIEW unpadded AS SELECT (weight || 'kg ')::bpchar AS code, weight::text::bpchar LIKE '1%' AS matches FROM parcels WHERE weight = 1;
CREATE VIEW branched AS SELECT min(CASE WHEN weight > 0 THEN 7 ELSE (SELECT 1 / 0) END) FROM parcels;
CREATE VIEW asserted AS SELECT 8 AS weight UNION ALL SELECT 1 / 0 FROM parcels WHERE weight < 0;
CREATE VIEW ungrouped AS SELECT percentile_disc(fraction) WITHIN GROUP (ORDER BY weight) FROM parcels;
