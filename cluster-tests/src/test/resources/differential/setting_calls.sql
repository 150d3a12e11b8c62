-- set_config takes effect although nothing reads its result, and current_setting sees it in the same statement.
CREATE TABLE numbers (n int PRIMARY KEY, label text);
INSERT INTO numbers SELECT n FROM generate_series(1, 5 + :bulk_rows) n;
SET job.total = 'initial';
SELECT count(*) FROM (SELECT set_config('job.total', count(*)::text, false) FROM numbers) s;
SELECT current_setting('job.total');
SELECT n FROM (SELECT n, set_config('job.total', 'row ' || n, false) FROM numbers WHERE n = 2) s;
SELECT current_setting('job.total');
WITH s AS (SELECT set_config('job.total', 'common table', false)) SELECT count(*) FROM s, numbers;
SELECT current_setting('job.total');
SELECT count(*) FROM (SELECT set_config('job.total', 'union', false) UNION ALL SELECT 'other') s;
SELECT current_setting('job.total');
SELECT count(*) FROM (SELECT (SELECT set_config('job.total', 'scalar subquery', false))) s;
SELECT current_setting('job.total');
SELECT count(*) FROM (VALUES (set_config('job.total', 'values', false)), ('other')) s;
SELECT current_setting('job.total');
SELECT count(*) FROM set_config('job.total', 'function in FROM', false);
SELECT current_setting('job.total');
SELECT n FROM numbers, LATERAL (SELECT set_config('job.total', 'lateral ' || n, false)) s WHERE n = 3;
SELECT current_setting('job.total');
SELECT EXISTS (SELECT set_config('job.total', 'exists', false) FROM numbers);
SELECT current_setting('job.total');
SELECT set_config('job.total', count(*)::text, false), current_setting('job.total') FROM numbers;
SELECT current_setting('job.total'), set_config('JOB.total', 'next', false), current_setting('job.total');
SELECT set_config(?, ?, false), current_setting('job.total'); -- parameters: job.total | parameter
SELECT current_setting('job.total') FROM (SELECT set_config('job.total', min(n)::text, false) FROM numbers) s;
SELECT set_config('job.total', (SELECT max(n)::text FROM numbers), false), current_setting('job.total')::int + 1;
SELECT current_setting('job.total') WHERE set_config('job.total', 'condition', false) <> '';
SELECT set_config('job.created', 'new', true), current_setting('job.created');
-- Each row sees its own calls.
SELECT current_setting('job.total'), set_config('job.total', n::text, false), current_setting('job.total')::numeric / 2 FROM generate_series(1, 4) n;
SELECT n, set_config('job.total', (current_setting('job.total')::int + n)::text, false)::int FROM generate_series(1, 4) n;
SELECT CASE WHEN n IN (2, 4) THEN set_config('job.total', n::text, false) END, current_setting('job.total') FROM generate_series(1, 5) n;
SELECT count(*) FROM (SELECT set_config('job.total', (current_setting('job.total')::int + 1)::text, false) FROM numbers) s;
SELECT current_setting('job.total');
UPDATE numbers SET label = set_config('job.total', n::text, false) || current_setting('job.total') WHERE n < 4;
INSERT INTO numbers VALUES (-1, set_config('job.total', 'a', false) || current_setting('job.total')), (-2, set_config('job.total', 'b', false) || current_setting('job.total'));
SELECT * FROM numbers WHERE n < 5;
SELECT count(*) FROM (SELECT set_config('job.total', n::text, false) FROM generate_series(1, 9) n LIMIT 3) s;
SELECT current_setting('job.total');
-- A query that runs again does not see the changes of its first run.
WITH s AS (SELECT current_setting('job.total') AS old, set_config('job.total', 'large', false)) SELECT old, count(*) FROM s, numbers, generate_series(1, 300) GROUP BY old;
WITH s AS (SELECT current_setting('job.total') AS old, set_config('job.total', 'late', false)) SELECT old, sum(ratio) FROM s JOIN (SELECT n, 9 / n AS ratio FROM generate_series(0, 9) n) r ON n = length(old) GROUP BY old;
-- A NULL value resets the setting, and a NULL is_local is false.
SELECT set_config('job.total', NULL, false);
SELECT current_setting('job.total');
SELECT set_config('statement_timeout', '1h', NULL);
SELECT current_setting('statement_timeout');
SELECT set_config('statement_timeout', label, true) FROM numbers WHERE n = 5;
SELECT current_setting('statement_timeout');
SELECT set_config(NULL, 'value', false);
-- Calls in different clauses and query levels run row by row.
SELECT set_config('job.name', 'a', false) || (SELECT current_setting('job.name', true));
SELECT set_config('job.name', n::text, false), (SELECT current_setting('job.name')), (SELECT current_setting('job.name') || n) FROM generate_series(1, 3) n;
SELECT current_setting('job.name'), (SELECT set_config('job.name', 'late', false)), current_setting('job.name');
SELECT n, current_setting('job.name') FROM generate_series(1, 6) n WHERE set_config('job.name', n::text, false)::int % 2 = 0;
SELECT set_config('job.name', n::text, false) FROM generate_series(1, 20) n WHERE n > current_setting('job.name')::int + 2;
SELECT n, current_setting('job.name') FROM (SELECT n, set_config('job.name', n::text, false) FROM generate_series(1, 3) n) s;
SELECT n, s.* FROM generate_series(1, 3) n LEFT JOIN LATERAL (SELECT current_setting('job.name'), set_config('job.name', n || '.' || m, false) FROM generate_series(2, n) m) s ON true;
SELECT current_setting('job.name') UNION ALL SELECT set_config('job.name', 'second', false) UNION ALL SELECT current_setting('job.name') || '!';
SELECT set_config('job.name', n::text, false) IN (SELECT n::text FROM numbers WHERE n < 3), current_setting('job.name') = ANY (ARRAY['2', NULL]), nullif(set_config('job.name', (n + 1)::text, false), '3') FROM generate_series(1, 3) n;
SELECT string_agg(current_setting('job.name') || set_config('job.name', n::text, false), ',') FROM generate_series(1, 4) n;
WITH s AS (SELECT set_config('job.name', '3', false)), t AS (SELECT n FROM numbers) SELECT count(*), min(current_setting('job.name')) FROM s, t a JOIN t b USING (n);
WITH t AS (SELECT n FROM generate_series(1, 3) n) SELECT set_config('job.name', n::text, false), (SELECT max(n) FROM t), ARRAY(SELECT current_setting('job.name') FROM t u WHERE u.n < t.n) FROM t;
SELECT n FROM generate_series(1, set_config('job.name', '2', false)::int) n;
SELECT (SELECT set_config('job.name', n::text, false) FROM generate_series(1, 2) n);
-- An output that is no sort key is computed after the sort, also for the rows that OFFSET skips.
SELECT set_config('job.name', n::text, false) FROM generate_series(1, 3) n ORDER BY n DESC;
SELECT current_setting('job.name');
SELECT set_config('job.name', current_setting('job.name') || n, false) FROM generate_series(1, 9) n ORDER BY n DESC LIMIT 2 OFFSET 3;
SELECT current_setting('job.name');
