-- Some releases hold these 12 commits in one tail chunk, and others in two.
CREATE TABLE readings (id integer PRIMARY KEY, status integer, samples integer[]);
SELECT 'INSERT INTO readings SELECT n, n, ''{' || repeat(batch || ',', 999) || batch || '}''::integer[] FROM generate_series('
  || batch * 80 + 1 || ', ' || batch * 80 + 80 || ') AS n'
FROM generate_series(0, 11) AS batch ORDER BY batch \gexec
-- A change of the definition seals the inline rows, which are then flushed.
ALTER TABLE readings ALTER status SET DEFAULT 1;
