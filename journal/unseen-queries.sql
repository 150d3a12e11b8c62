-- The schemas and queries of unseen-queries.md. A name after a colon stands for a parameter or a literal.

CREATE TABLE merchants (merchant_id text PRIMARY KEY, name text NOT NULL, country varchar(2) NOT NULL, plan text NOT NULL, created_at timestamptz NOT NULL, closed_at timestamptz);
CREATE TABLE currencies (code varchar(3) PRIMARY KEY, usd_rate numeric(12,6) NOT NULL);
CREATE TABLE payments (id uuid PRIMARY KEY, merchant_id text NOT NULL, payer_email text, status text NOT NULL, method text NOT NULL, currency varchar(3) NOT NULL, amount numeric(14,2) NOT NULL, fee numeric(10,4), risk_score double precision, is_test boolean NOT NULL, reference text NOT NULL, created_at timestamptz NOT NULL, settled_on date);
CREATE TABLE refunds (payment_id uuid NOT NULL, seq integer NOT NULL, merchant_id text NOT NULL, amount numeric(14,2) NOT NULL, reason text, created_at timestamptz NOT NULL, PRIMARY KEY (payment_id, seq));
CREATE VIEW live_payments AS SELECT p.id, p.merchant_id, p.status, p.method, p.created_at, p.amount * c.usd_rate AS amount_usd FROM payments p JOIN currencies c ON c.code = p.currency WHERE NOT p.is_test;
CREATE TABLE sites (site_id integer PRIMARY KEY, name text NOT NULL, region text NOT NULL, operator_id integer NOT NULL);
CREATE TABLE chargers (charger_id bigint PRIMARY KEY, site_id integer NOT NULL, model text NOT NULL, max_kw smallint NOT NULL, retired boolean NOT NULL);
CREATE TABLE readings (charger_id bigint NOT NULL, ts timestamptz NOT NULL, site_id integer NOT NULL, power_kw real, energy_wh bigint NOT NULL, temperature double precision, state text NOT NULL, error_code text, PRIMARY KEY (charger_id, ts));

-- orm_get
SELECT "payments"."id", "payments"."merchant_id", "payments"."status", "payments"."amount", "payments"."created_at" FROM "payments" WHERE "payments"."id" = :payment LIMIT 21;
-- orm_in
SELECT * FROM payments WHERE id IN (:payment, :payment, :payment) ORDER BY id;
-- orm_page
SELECT id, status, amount, currency, created_at FROM payments WHERE merchant_id = :merchant AND is_test = false ORDER BY created_at DESC, id DESC LIMIT 25 OFFSET 50;
-- keyset_page
SELECT id, amount, created_at FROM payments WHERE merchant_id = :merchant AND (created_at, id) < (:instant, :payment) ORDER BY created_at DESC, id DESC LIMIT 25;
-- orm_count
SELECT COUNT(*) AS "__count" FROM payments WHERE merchant_id = :merchant AND status IN ('failed', 'disputed');
-- orm_exists
SELECT EXISTS (SELECT 1 FROM payments WHERE payer_email = :email AND status = 'disputed');
-- search_or
SELECT id, amount, status FROM payments WHERE payer_email = :email OR reference = :reference ORDER BY created_at DESC, id LIMIT 20;
-- search_prefix
SELECT id, reference FROM payments WHERE reference LIKE :prefix ORDER BY reference LIMIT 10;
-- search_ilike
SELECT id, payer_email FROM payments WHERE merchant_id = :merchant AND payer_email ILIKE '%17%' ORDER BY created_at DESC, id LIMIT 10;
-- lifetime
SELECT currency, count(*), sum(amount), round(avg(amount), 2), min(created_at), max(created_at) FROM payments WHERE merchant_id = :merchant AND status = 'succeeded' GROUP BY 1 ORDER BY 1;
-- kpi_filter
SELECT count(*) FILTER (WHERE status = 'succeeded') AS ok, count(*) FILTER (WHERE status = 'failed') AS failed, round(100.0 * count(*) FILTER (WHERE status = 'succeeded') / NULLIF(count(*), 0), 1) AS rate, COALESCE(sum(fee), 0) FROM payments WHERE merchant_id = :merchant AND created_at >= date_trunc('day', now()) - interval '7 days';
-- metabase_daily
SELECT CAST("public"."payments"."created_at" AS date) AS "created_at", SUM("public"."payments"."amount") AS "sum" FROM "public"."payments" WHERE "public"."payments"."merchant_id" = :merchant AND "public"."payments"."created_at" >= CAST((NOW() + INTERVAL '-30 day') AS date) GROUP BY CAST("public"."payments"."created_at" AS date) ORDER BY CAST("public"."payments"."created_at" AS date) ASC;
-- looker_month
SELECT TO_CHAR(DATE_TRUNC('month', created_at AT TIME ZONE 'America/New_York'), 'YYYY-MM') AS "payments.month", COUNT(DISTINCT payer_email) AS "payments.payers" FROM payments WHERE merchant_id = :merchant GROUP BY 1 ORDER BY 1 DESC FETCH NEXT 500 ROWS ONLY;
-- unique_payers
SELECT method, count(DISTINCT payer_email) FROM payments WHERE merchant_id = :merchant AND created_at > current_date - 14 GROUP BY method ORDER BY 2 DESC, 1;
-- percentiles
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY risk_score), percentile_disc(0.95) WITHIN GROUP (ORDER BY amount) FROM payments WHERE merchant_id = :merchant AND created_at >= current_date - interval '7 days';
-- top_payers
SELECT payer_email, count(*) AS n, sum(amount) AS total FROM payments WHERE merchant_id = :merchant AND payer_email IS NOT NULL GROUP BY payer_email HAVING count(*) > 1 ORDER BY total DESC, payer_email LIMIT 10;
-- running_total
WITH daily AS (SELECT date_trunc('day', created_at) AS day, sum(amount) AS total FROM payments WHERE merchant_id = :merchant AND created_at >= current_date - 30 GROUP BY 1) SELECT day, total, sum(total) OVER (ORDER BY day) AS running, lag(total) OVER (ORDER BY day) FROM daily ORDER BY day;
-- share
SELECT method, sum(amount), round(100 * sum(amount) / sum(sum(amount)) OVER (), 2) AS share FROM payments WHERE merchant_id = :merchant GROUP BY method ORDER BY method;
-- view_usd
SELECT status, round(sum(amount_usd), 2) FROM live_payments WHERE merchant_id = :merchant AND created_at BETWEEN :instant AND now() GROUP BY status ORDER BY status;
-- period_compare
WITH this_week AS (SELECT sum(amount) AS total FROM payments WHERE merchant_id = :merchant AND created_at >= current_date - 7), last_week AS (SELECT sum(amount) AS total FROM payments WHERE merchant_id = :merchant AND created_at >= current_date - 14 AND created_at < current_date - 7) SELECT t.total, l.total, t.total - l.total FROM this_week t CROSS JOIN last_week l;
-- scalar_tiles
SELECT (SELECT count(*) FROM payments WHERE merchant_id = :merchant) AS payments, (SELECT coalesce(sum(amount), 0) FROM refunds WHERE merchant_id = :merchant) AS refunded;
-- detail_left
SELECT p.id, p.amount, m.name, r.seq, r.amount, r.reason FROM payments p JOIN merchants m USING (merchant_id) LEFT JOIN refunds r ON r.payment_id = p.id WHERE p.id = :payment ORDER BY r.seq;
-- refund_join
SELECT r.reason, count(*), sum(r.amount), sum(p.amount) FROM refunds r JOIN payments p ON p.id = r.payment_id WHERE r.merchant_id = :merchant GROUP BY r.reason ORDER BY r.reason NULLS FIRST;
-- not_exists
SELECT p.id, p.amount FROM payments p WHERE p.merchant_id = :merchant AND p.status = 'disputed' AND NOT EXISTS (SELECT 1 FROM refunds r WHERE r.payment_id = p.id) ORDER BY p.created_at DESC, p.id LIMIT 20;
-- gap_fill
SELECT d::date, coalesce(t.n, 0) FROM generate_series(current_date - 13, current_date, interval '1 day') d LEFT JOIN (SELECT created_at::date AS day, count(*) AS n FROM payments WHERE merchant_id = :merchant AND created_at >= current_date - 13 GROUP BY 1) t ON t.day = d::date ORDER BY 1;
-- leaderboard
SELECT m.name, m.country, sum(p.amount) AS volume FROM payments p JOIN merchants m ON m.merchant_id = p.merchant_id WHERE p.created_at >= date_trunc('hour', now()) - interval '1 hour' AND m.closed_at IS NULL GROUP BY m.name, m.country ORDER BY volume DESC, m.name LIMIT 10;
-- totals
SELECT status, count(*), sum(amount) FROM payments GROUP BY status ORDER BY status;
-- superset_wrap
SELECT method AS method, sum(amount) AS "SUM(amount)" FROM (SELECT * FROM payments WHERE NOT is_test) AS virtual_table WHERE created_at >= :day AND created_at < :day + interval '1 day' GROUP BY method ORDER BY "SUM(amount)" DESC LIMIT 10000;
-- union_feed
SELECT 'payment' AS kind, amount, created_at FROM payments WHERE merchant_id = :merchant AND created_at > current_date - 2 UNION ALL SELECT 'refund', -amount, created_at FROM refunds WHERE merchant_id = :merchant AND created_at > current_date - 2 ORDER BY created_at DESC, amount LIMIT 30;
-- histogram
SELECT CASE WHEN amount < 10 THEN '0-10' WHEN amount < 100 THEN '10-100' ELSE '100+' END AS bucket, count(*), stddev(risk_score)::numeric(10,4) FROM payments WHERE merchant_id = :merchant GROUP BY bucket ORDER BY bucket;
-- filter_values
SELECT DISTINCT currency FROM payments WHERE merchant_id = :merchant ORDER BY currency;
-- latest
SELECT * FROM readings WHERE charger_id = :charger ORDER BY ts DESC LIMIT 1;
-- grafana_series
SELECT floor(extract(epoch from ts)/300)*300 AS "time", round(avg(temperature)::numeric, 3), max(power_kw) FROM readings WHERE ts BETWEEN :instant AND :instant + interval '6 hours' AND charger_id = :charger GROUP BY 1 ORDER BY 1;
-- date_bin
SELECT date_bin('15 minutes', ts, TIMESTAMPTZ '2001-01-01') AS bucket, sum(energy_wh) FROM readings WHERE site_id = :site AND ts > date_trunc('hour', now()) - interval '24 hours' GROUP BY bucket ORDER BY bucket;
-- distinct_on
SELECT DISTINCT ON (charger_id) charger_id, ts, state, power_kw FROM readings WHERE site_id = :site AND ts > current_date - 1 ORDER BY charger_id, ts DESC;
-- row_number
SELECT charger_id, ts, error_code FROM (SELECT charger_id, ts, error_code, row_number() OVER (PARTITION BY charger_id ORDER BY ts DESC) AS rn FROM readings WHERE site_id = :site AND error_code IS NOT NULL) x WHERE rn <= 3 ORDER BY 1, 2;
-- lateral_latest
SELECT c.charger_id, c.model, r.ts, r.state FROM chargers c LEFT JOIN LATERAL (SELECT ts, state FROM readings WHERE charger_id = c.charger_id ORDER BY ts DESC LIMIT 1) r ON true WHERE c.site_id = :site ORDER BY c.charger_id;
-- via_dimension
SELECT c.model, count(*), sum(r.energy_wh) / 1000.0 AS kwh FROM readings r JOIN chargers c ON c.charger_id = r.charger_id JOIN sites s ON s.site_id = c.site_id WHERE s.operator_id = :operator AND r.ts >= current_date - 1 GROUP BY c.model ORDER BY c.model;
-- in_subquery
SELECT error_code, count(*), string_agg(DISTINCT state, ',' ORDER BY state) FROM readings WHERE charger_id IN (SELECT charger_id FROM chargers WHERE site_id = :site AND NOT retired) AND (error_code IS NOT NULL OR temperature > 70) GROUP BY error_code ORDER BY 1;
-- heatmap
SELECT extract(dow FROM ts) AS dow, extract(hour FROM ts) AS hour, count(*) FILTER (WHERE state = 'charging') * 100 / count(*) FROM readings WHERE site_id = :site GROUP BY 1, 2 ORDER BY 1, 2;
-- freshness
SELECT max(ts), count(*) FROM readings;
-- recent_errors
SELECT r.ts, s.name, r.charger_id, r.error_code FROM readings r JOIN sites s ON s.site_id = r.site_id WHERE r.error_code IS NOT NULL ORDER BY r.ts DESC, r.charger_id LIMIT 50;
-- correlated_count
SELECT c.charger_id, (SELECT count(*) FROM readings r WHERE r.charger_id = c.charger_id AND r.state = 'faulted' AND r.ts > current_date - 7) AS faults FROM chargers c WHERE c.site_id = :site ORDER BY faults DESC, c.charger_id;

-- The second set.

-- lower
SELECT id, amount FROM payments WHERE lower(payer_email) = :email ORDER BY created_at DESC, id LIMIT 10;
-- dateeq
SELECT status, count(*) FROM payments WHERE date(created_at) = CAST(:day AS date) GROUP BY 1 ORDER BY 1;
-- optional
SELECT count(*), sum(amount) FROM payments WHERE (CAST(:merchant AS text) IS NULL OR merchant_id = :merchant) AND (CAST(NULL AS text) IS NULL OR status = 'x') AND created_at > current_date - 30;
-- keyset
SELECT id, created_at FROM payments WHERE (created_at, id) < (:instant, :payment) ORDER BY created_at DESC, id DESC LIMIT 20;
-- uuid_page
SELECT id, amount FROM payments WHERE id > :payment ORDER BY id LIMIT 50;
-- total_over
SELECT id, amount, count(*) OVER () FROM payments WHERE merchant_id = :merchant AND created_at > current_date - 30 ORDER BY created_at DESC, id LIMIT 20;
-- json_nest
SELECT p.id, coalesce(r.items, '[]')::text FROM payments p LEFT JOIN LATERAL (SELECT json_agg(json_build_object('seq', seq, 'amount', amount) ORDER BY seq) AS items FROM refunds WHERE payment_id = p.id) r ON true WHERE p.merchant_id = :merchant ORDER BY p.created_at DESC, p.id LIMIT 20;
-- rollup
SELECT method, currency, sum(amount) FROM payments WHERE merchant_id = :merchant AND created_at > current_date - 30 GROUP BY ROLLUP (method, currency) ORDER BY 1, 2;
-- left_filter
SELECT count(*), sum(p.amount) FROM payments p LEFT JOIN merchants m ON m.merchant_id = p.merchant_id WHERE m.name = 'Merchant ' || (:site + 2000);
-- left_dim
SELECT c.charger_id, count(r.ts), max(r.ts) FROM chargers c LEFT JOIN readings r ON r.charger_id = c.charger_id AND r.ts > current_date - 1 WHERE c.site_id = :site GROUP BY 1 ORDER BY 1;
-- exists_many
SELECT count(*) FROM payments p WHERE p.merchant_id = :merchant AND EXISTS (SELECT 1 FROM refunds r WHERE r.payment_id = p.id);
-- preagg_join
SELECT c.charger_id, t.n FROM chargers c LEFT JOIN (SELECT charger_id, count(*) AS n FROM readings GROUP BY 1) t ON t.charger_id = c.charger_id WHERE c.site_id = :site ORDER BY 1;
-- cte_twice
WITH mine AS (SELECT * FROM payments WHERE merchant_id = :merchant AND created_at > current_date - 30) SELECT method, count(*), (SELECT count(*) FROM mine) FROM mine GROUP BY 1 ORDER BY 1;
-- tiles
SELECT count(*) FILTER (WHERE created_at >= current_date), count(*) FILTER (WHERE created_at >= current_date - 7), count(DISTINCT currency) FROM payments;
-- moving
SELECT ts, round(avg(energy_wh) OVER (ORDER BY ts ROWS 5 PRECEDING), 2), energy_wh - lag(energy_wh) OVER (ORDER BY ts) FROM readings WHERE charger_id = :charger AND ts > current_date - 2 ORDER BY ts;
-- ntile
SELECT q, count(*), max(amount) FROM (SELECT amount, ntile(4) OVER (ORDER BY amount) q FROM payments WHERE merchant_id = :merchant) t GROUP BY q ORDER BY q;
-- local_day
SELECT count(*) FROM readings WHERE (ts AT TIME ZONE 'Europe/Berlin')::date = CAST(:instant AS date) AND site_id = :site;
-- top_join
SELECT p.id, m.name FROM payments p JOIN merchants m USING (merchant_id) WHERE m.country = 'DE' AND p.amount > 1000 ORDER BY p.created_at DESC, p.id LIMIT 20;
