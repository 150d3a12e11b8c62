INSERT INTO all_types SELECT * FROM generated_rows WHERE id > 8990 ON CONFLICT (id) DO UPDATE SET note = 'upserted';
UPDATE all_types SET plain = plain * 2 WHERE id % 500 = 3;
DELETE FROM all_types WHERE id BETWEEN 1000 AND 7000;
INSERT INTO integer_keys (id) VALUES (1), (500) ON CONFLICT (id) DO UPDATE SET quantity = integer_keys.quantity + 1;
MERGE INTO uuid_keys USING (SELECT md5(n::text)::uuid AS id FROM generate_series(90, 110) AS n) AS source ON uuid_keys.id = source.id
WHEN MATCHED THEN UPDATE SET quantity = 0 WHEN NOT MATCHED THEN INSERT VALUES (source.id, -1);
DELETE FROM composite_keys WHERE region = 'a long common region prefix 2' AND day = '2024-01-03' AND rate = 1;
INSERT INTO events (note) VALUES ('fourth');
ALTER TABLE recent ADD COLUMN added integer DEFAULT 3;
GRANT UPDATE ON integer_keys TO loader;
-- A change of the definition seals the inline rows, which are then flushed.
ALTER TABLE integer_keys ALTER quantity SET DEFAULT 9;
ALTER TABLE uuid_keys ALTER quantity SET DEFAULT 9;
ALTER TABLE composite_keys ALTER quantity SET DEFAULT 9;
ALTER TABLE all_types ALTER note SET DEFAULT '';
