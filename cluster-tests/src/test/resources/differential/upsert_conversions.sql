-- A proposed row is computed and converted even if it conflicts.
CREATE TABLE target (id int PRIMARY KEY, code varchar(3), quantity smallint, price numeric(4,2));
INSERT INTO target SELECT n, 'old', 1, 1 FROM generate_series(1, 5 + :bulk_rows) n;
CREATE TABLE source (id int PRIMARY KEY, code text, quantity int);
INSERT INTO source SELECT n, CASE n WHEN 2 THEN 'too long' ELSE '1' END, CASE n WHEN 2 THEN 100000 ELSE 1 END FROM generate_series(1, 7 + :bulk_rows) n;
INSERT INTO target (id, code) SELECT id, code FROM source ON CONFLICT DO NOTHING;
INSERT INTO target (id, code) SELECT id, code FROM source WHERE id = 2 ON CONFLICT DO NOTHING;
INSERT INTO target (id, quantity) SELECT id, quantity FROM source ON CONFLICT DO NOTHING;
INSERT INTO target (id, price) SELECT id, quantity FROM source ORDER BY id ON CONFLICT DO NOTHING;
INSERT INTO target (id, quantity) SELECT id, code::int FROM source ON CONFLICT DO NOTHING;
INSERT INTO target (id, quantity) SELECT id, code::smallint FROM source UNION ALL SELECT 0, 0::smallint ON CONFLICT (id) DO UPDATE SET code = 'new';
INSERT INTO target (id, quantity) SELECT * FROM (SELECT id, code::smallint FROM source) s WHERE id < 4 ON CONFLICT DO NOTHING;
INSERT INTO target (id, code) SELECT id, code FROM source ON CONFLICT (id) DO UPDATE SET quantity = 2;
INSERT INTO target (id, quantity) SELECT id, code::int FROM source ON CONFLICT (id) DO UPDATE SET quantity = 2;
INSERT INTO target (id, code) SELECT id, code FROM source ON CONFLICT (id) DO UPDATE SET code = excluded.code WHERE target.id <> 2;
INSERT INTO target (id, code) SELECT n, repeat('x', n) FROM generate_series(1, 4) n ON CONFLICT DO NOTHING;
INSERT INTO target (id, code) VALUES (1, ?) ON CONFLICT DO NOTHING; -- parameters: too long
INSERT INTO target (id, code) SELECT id, ? FROM source WHERE id < 3 ON CONFLICT DO NOTHING; -- parameters: too long
SELECT * FROM target WHERE id < 9;
-- A row that the source removes is not proposed.
INSERT INTO target SELECT id, code, code::int, quantity FROM source WHERE id <> 2 ON CONFLICT DO NOTHING;
INSERT INTO target (id, code) SELECT id, nullif(code, '1') FROM source WHERE id <> 2 ON CONFLICT DO NOTHING;
INSERT INTO target (id, code) SELECT id, nullif(code, '1') FROM source WHERE id <> 2 ON CONFLICT (id) DO UPDATE SET quantity = 3 WHERE target.id = 1;
SELECT count(*), count(code), sum(quantity) FROM target;
