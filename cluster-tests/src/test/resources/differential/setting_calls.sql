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
