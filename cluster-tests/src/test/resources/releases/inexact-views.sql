-- Views of 72a5b8e whose expressions later releases refused as inexact, or gave another type.
CREATE TABLE cities (id int, name text, share numeric(30,25));
INSERT INTO cities VALUES (1, 'Évry', 0.1), (2, 'Oslo', 1.1), (3, 'Örebro', 1.5), (4, NULL, NULL);
CREATE VIEW relations AS SELECT '{1259,NULL}'::regclass[] AS literal, ARRAY['cities'::regclass]::regclass[] AS constructed;
CREATE VIEW types AS SELECT array_agg(atttypid ORDER BY attnum)::regtype[] FROM pg_attribute WHERE attrelid = 'cities'::regclass AND attnum > 0;
CREATE VIEW initials AS SELECT id, name::"char" AS initial, name::"char" = 'É' AS matches, 'ßx'::"char" AS constant, ARRAY[name]::"char"[] AS initials FROM cities;
CREATE VIEW neighbors AS SELECT id, count(*) OVER (ORDER BY id / 30000.0 RANGE 0.00004 PRECEDING) FROM cities;
CREATE VIEW peers AS SELECT id, count(*) OVER (ORDER BY id::numeric RANGE 1/30000.0 PRECEDING) FROM cities;
CREATE VIEW codes AS SELECT nullif((id || ' ')::varchar, 'b'::char(2)) AS code FROM cities WHERE id = 1;
