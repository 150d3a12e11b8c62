-- NULLIF has the type of the left operand of its equality, which is bpchar for varchar and char(n).
CREATE TABLE codes (id int PRIMARY KEY, v varchar(5), c char(4), t text);
INSERT INTO codes VALUES (1, 'a ', 'a', 'a'), (2, 'a ', 'b', 'b'), (3, 'a', 'b', 'a '), (4, NULL, 'b', NULL);
SELECT nullif(v, c), nullif(c, v), nullif(v, t), nullif(t, c), nullif(c, t), nullif('a  ', c), nullif(NULL, c) FROM codes;
SELECT pg_typeof(nullif(v, c))::text, nullif(v, c) = 'a   ', length(nullif(v, c)), nullif(v, c) || '|' FROM codes;
CREATE VIEW cleaned AS SELECT id, nullif(v, c) AS code FROM codes;
SELECT * FROM cleaned JOIN codes USING (id) WHERE id > 1 ORDER BY id LIMIT 2;
SELECT count(DISTINCT code) FROM cleaned;
SELECT count(*) FROM codes GROUP BY nullif(v, c);
SELECT concat(nullif(v, c), '|'), count(*) FROM codes WHERE id > 2 GROUP BY nullif(v, c);
CREATE TABLE copied AS SELECT * FROM cleaned;
SELECT id, code::text FROM copied;
