-- Prints the same on each server that has the objects and rows of schema.sql.
CREATE TEMPORARY TABLE relations AS
SELECT c.oid, nspname || '.' || relname AS name, relkind, relowner
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname IN ('public', 'sales');

SELECT name, relkind, pg_get_userbyid(relowner), obj_description(oid, 'pg_class') FROM relations ORDER BY 1;
SELECT name, attname, format_type(atttypid, atttypmod), attnotnull, attidentity, atthasdef, attcollation,
       col_description(attrelid, attnum)
FROM relations JOIN pg_attribute ON attrelid = oid
WHERE relkind IN ('r', 'v') AND attnum > 0 AND NOT attisdropped ORDER BY name, attnum;
SELECT name, conname, contype, obj_description(c.oid, 'pg_constraint')
FROM relations r JOIN pg_constraint c ON conrelid = r.oid WHERE contype <> 'n' ORDER BY 1, 2;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' ORDER BY conname;
SELECT sequencename, start_value, min_value, max_value, increment_by FROM pg_sequences ORDER BY 1;
SELECT name, has_table_privilege('dump reader', oid, 'SELECT'), has_table_privilege('dump reader', oid, 'INSERT')
FROM relations WHERE relkind IN ('r', 'v') ORDER BY 1;
SELECT name, has_sequence_privilege('dump reader', oid, 'USAGE'), has_sequence_privilege('dump reader', oid, 'UPDATE')
FROM relations WHERE relkind = 'S' ORDER BY 1;
SELECT nspacl, obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = 'sales';
SELECT defaclobjtype, defaclnamespace = 0 FROM pg_default_acl ORDER BY 1;

TABLE sales.customers ORDER BY 1;
TABLE "Order Lines" ORDER BY 1;
TABLE invoices ORDER BY 1;
TABLE lines ORDER BY 1;
TABLE all_lines ORDER BY 1;
TABLE payloads ORDER BY 1;
TABLE sales.revenue ORDER BY 1;
TABLE sales.named_customers ORDER BY 1;
TABLE carrier_lines;
TABLE distinct_carriers;
TABLE parcels ORDER BY stage;
TABLE leases;
TABLE last_stage;
SELECT matviewname, ispopulated FROM pg_matviews ORDER BY 1;
TABLE sent_parcels ORDER BY stage;
SELECT * FROM list_parcels('sent') ORDER BY 1;

-- Each sequence continues after the restored rows.
BEGIN;
INSERT INTO sales.customers (name) VALUES ('new') RETURNING id > 2, tier, tags;
INSERT INTO "Order Lines" (customer_id) VALUES (1) RETURNING id > 195 AND id % 5 = 0, added;
INSERT INTO invoices DEFAULT VALUES RETURNING id > 1, substr(number, 4)::int < 1000, is_open;
ROLLBACK;

SET ROLE "dump reader";
TABLE own_tickets ORDER BY 1;
SELECT has_column_privilege('tickets', 'secret', 'SELECT'), has_column_privilege('tickets', 'secret', 'UPDATE');
SELECT policyname, permissive, roles, cmd FROM pg_policies ORDER BY 1;
RESET ROLE;
