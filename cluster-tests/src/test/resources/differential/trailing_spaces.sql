CREATE TABLE typed (i int PRIMARY KEY, v varchar(5), c char(4), t text);
INSERT INTO typed SELECT -g, 'v' || g % 9, 'v1' FROM generate_series(0, :bulk_rows) g;
INSERT INTO typed VALUES (1, 'a ', 'b'), (2, 'b ', 'b'), (3, NULL, 'c'), (4, 'a', NULL), (5, ' ', '');
SELECT nullif(v, c) FROM typed WHERE i > -3;
SELECT nullif(v, 'a'::char(2)) FROM typed WHERE i > -3;
SELECT nullif(v::varchar, c) FROM typed WHERE i > -3;
SELECT nullif(v, c) = 'a' FROM typed WHERE i > -3;
SELECT nullif(v, c) || '|' FROM typed WHERE i > -3;
SELECT length(nullif(v, c)) FROM typed WHERE i > -3;
SELECT octet_length(nullif(v, c)) FROM typed WHERE i > -3;
SELECT concat(nullif(v, c), '|') FROM typed WHERE i > -3;
SELECT concat(nullif('a '::varchar, 'b'::char(2)), '|') FROM typed WHERE i > -3;
SELECT nullif(v, c) LIKE 'a ' FROM typed WHERE i > -3;
SELECT nullif(v, c)::char(3) FROM typed WHERE i > -3;
SELECT to_json(nullif(v, c)) FROM typed WHERE i > -3;
SELECT coalesce(nullif(v, c), c) FROM typed WHERE i > -3;
SELECT concat(coalesce(nullif(v, c), c), '|') FROM typed WHERE i > -3;
SELECT coalesce(nullif(v, c), 'x '), ARRAY[nullif(v, c), v], ARRAY[nullif(v, c)]::text, nullif(v, c) IN ('a ', 'x'), nullif(nullif(v, c), 'a') FROM typed WHERE i > 0;
SELECT i FROM typed WHERE nullif(v, c) LIKE '% ';
SELECT nullif(v, c) || '|', count(*) FROM typed GROUP BY nullif(v, c);
SELECT count(DISTINCT nullif(v, c)) FROM typed;
SELECT concat(nullif(v, c), '|') FROM typed WHERE i < 1 GROUP BY nullif(v, c);
SELECT DISTINCT nullif(v, c) FROM typed WHERE i < 1 ORDER BY 1;
SELECT concat(nullif(v, c), '|') FROM typed GROUP BY nullif(v, c); -- refused
SELECT nullif(v, c) FROM typed ORDER BY 1; -- refused
SELECT json_agg(nullif(v, c)) FROM typed; -- refused
CREATE VIEW formatted AS SELECT i, concat(nullif(v, c), '|') FROM typed;
SELECT * FROM formatted WHERE i > 0 ORDER BY i;
UPDATE typed SET t = format('%s|', nullif(v, c)) || nullif(v, c) WHERE i = 1 RETURNING t, nullif(v, c);
