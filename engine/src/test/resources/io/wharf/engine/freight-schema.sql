CREATE TYPE leg_state AS ENUM ('planned', 'loaded', 'moving', 'arrived', 'cancelled');
CREATE TABLE shippers (id uuid PRIMARY KEY, name text NOT NULL, tier text, zone text NOT NULL);
CREATE TABLE depots (code text PRIMARY KEY, country text NOT NULL, zone text NOT NULL);
CREATE TABLE hauliers (id smallint PRIMARY KEY, name text NOT NULL, blocked boolean NOT NULL);
CREATE TABLE currencies (code char(3) PRIMARY KEY, rate numeric(10, 6) NOT NULL);
CREATE TABLE legs (id bigint PRIMARY KEY, shipper_id uuid NOT NULL REFERENCES shippers, haulier_id smallint REFERENCES hauliers,
  origin text NOT NULL REFERENCES depots, destination text NOT NULL REFERENCES depots, truck_id int NOT NULL, state leg_state NOT NULL, hazardous boolean NOT NULL,
  currency char(3) NOT NULL, price numeric(12, 2) NOT NULL, cost numeric(12, 2), pallets int NOT NULL, damaged int NOT NULL, distance_km double precision,
  booked_at timestamptz NOT NULL, due_at timestamptz NOT NULL, arrived_at timestamptz, attributes jsonb, reference text);
INSERT INTO shippers SELECT md5(n::text)::uuid, 'shipper ' || n, (ARRAY['gold', 'silver', NULL])[1 + n % 3], (ARRAY['Europe/Oslo', 'America/Chicago'])[1 + n % 2] FROM generate_series(0, 1999) n;
INSERT INTO depots SELECT 'D' || n, 'C' || n % 6, (ARRAY['Europe/Oslo', 'America/Chicago'])[1 + n % 2] FROM generate_series(0, 29) n;
INSERT INTO hauliers SELECT n, 'haulier ' || n, n % 7 = 0 FROM generate_series(0, 24) n;
INSERT INTO currencies VALUES ('EUR', 1), ('USD', 0.92), ('NOK', 0.087);
INSERT INTO legs SELECT n, md5((CASE WHEN h % 4 = 0 THEN h / 4 % 6 ELSE h / 4 % 2000 END)::int::text)::uuid, nullif(h / 7 % 26, 25), 'D' || h / 11 % 30, 'D' || h / 13 % 30, h / 17 % 800,
  (enum_range(NULL::leg_state))[1 + h / 19 % 5], h % 23 = 0, (ARRAY['EUR', 'USD', 'NOK'])[1 + h / 29 % 3], h % 200000 / 100.0, nullif(h / 3 % 150000, 7) / 100.0, 1 + h / 31 % 33, h / 37 % 50 / 48, h % 9000 / 8.0,
  t, t + interval '2 days', CASE WHEN h / 19 % 5 = 3 THEN t + h % 4000 * interval '1 minute' END, jsonb_build_object('channel', (ARRAY['web', 'edi', 'phone'])[1 + h / 41 % 3]), 'R' || h
FROM generate_series(1::bigint, 20000) n, LATERAL (SELECT n * n % 1000003 * 7919 + n * 31 AS h, date_trunc('second', now()) - (20000 - n) * interval '397 seconds' AS t) x;
