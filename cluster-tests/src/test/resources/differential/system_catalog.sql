CREATE SCHEMA mart;
CREATE TABLE t (gone int, id serial PRIMARY KEY, removed text, a int NOT NULL DEFAULT 3 CHECK (a > 0), b text, n smallint GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2));
ALTER TABLE t DROP gone, DROP removed;
ALTER TABLE t ADD c date;
CREATE INDEX t_index ON t (b DESC, a) INCLUDE (c);
COMMENT ON COLUMN t.b IS 'comment on b';
CREATE VIEW v AS SELECT b, id FROM t WHERE a > 1;
CREATE VIEW mart.counted AS SELECT count(*) FROM t;
CREATE VIEW mart.nested AS SELECT v.id FROM v, public.v AS other WHERE other.b = 'x';
CREATE TABLE mart."Item_id_seq" (x int);
CREATE TABLE mart."Item" (id bigserial);
CREATE TABLE copied AS SELECT b, a FROM t;
CREATE TABLE similar_table (LIKE t);

-- Column numbers
SELECT attrelid::regclass::text, attnum, attname, atttypid, attisdropped, attnotnull, atthasdef FROM pg_attribute WHERE attrelid IN ('t'::regclass, 'v'::regclass, 't_index'::regclass, 't_id_seq'::regclass, 'copied'::regclass, 'similar_table'::regclass) AND attnum > 0;
SELECT table_name, column_name, ordinal_position, column_default FROM information_schema.columns WHERE table_name IN ('t', 'Item');
SELECT column_name, ordinal_position FROM information_schema.key_column_usage WHERE table_name = 't';
SELECT indexrelid::regclass, indkey, indoption, indcollation, indkey[0], pg_typeof(indkey), pg_typeof(indclass) FROM pg_index WHERE indrelid = 't'::regclass ORDER BY indisprimary;
SELECT conname, conkey FROM pg_constraint WHERE conrelid = 't'::regclass;
SELECT adnum FROM pg_attrdef WHERE adrelid = 't'::regclass;
SELECT n, col_description('t'::regclass, n) FROM generate_series(1, 7) n;
SELECT classoid, objsubid FROM pg_description WHERE objoid = 't'::regclass;
SELECT oid::regclass, relkind, relnatts, relhasrules, pg_get_viewdef(oid) IS NULL, pg_get_indexdef(oid) FROM pg_class WHERE relnamespace IN ('public'::regnamespace, 'mart'::regnamespace);

-- OID alias types
SELECT 'missing'::regclass WHERE false;
SELECT 1 FROM pg_trigger WHERE tgrelid = 'mart.missing'::regclass;
SELECT 'missing.t'::regclass WHERE false;
SELECT 'missing'::regrole WHERE false;
SELECT 'missing'::regnamespace WHERE false;
SELECT 'missing'::regtype WHERE false;
SELECT 'missing'::regproc WHERE false;
SELECT 'a.b'::regrole;
SELECT 'abs'::regproc;
DELETE FROM t WHERE a = 'missing'::regclass::int;
SELECT 'missing'::text::regclass WHERE false;
SELECT 'pg_foreign_table'::regclass WHERE false;
SELECT to_regrole('missing'), to_regnamespace('mart'), to_regclass('t_pkey'), to_regtype('int'), to_regproc('now'), to_regproc('abs');
SELECT 't'::regclass, 'mart."Item"'::regclass, 'now'::regproc, 'regclass'::regtype, '-'::regclass, 0::regproc, 1::regtype, 1::regclass;
SELECT pg_typeof('t'::regclass), pg_typeof(pg_typeof(1)), pg_typeof(ARRAY['t'::regclass]), format_type(22, NULL);
SELECT DISTINCT attrelid::regclass FROM pg_attribute WHERE attrelid = 'v'::regclass;
SELECT attrelid::regclass, count(*) FROM pg_attribute WHERE attrelid = 'v'::regclass GROUP BY 1 ORDER BY 1;
SELECT attrelid::regclass, count(*) FROM pg_attribute WHERE attrelid = 'v'::regclass GROUP BY attrelid::regclass;
SELECT 't'::regclass UNION ALL SELECT NULL UNION ALL SELECT 'v'::regclass;
SELECT ?::regclass, ?::regproc; -- parameters: 't_index' | 'now'
PREPARE echo (text) AS SELECT $1;
EXECUTE echo('t'::regclass::text);
EXECUTE echo('t'::regclass);
DECLARE held CURSOR WITH HOLD FOR SELECT indexrelid::regclass, indkey FROM pg_index WHERE indexrelid = 't_index'::regclass;
FETCH held;
CLOSE held;
COPY (SELECT indexrelid::regclass, indkey FROM pg_index WHERE indrelid = 't'::regclass) TO STDOUT;
COPY (SELECT 'mart."Item"'::regclass, pg_typeof(1.5::float8)) TO STDOUT (FORMAT csv);

-- Sequences
SELECT pg_get_serial_sequence('t', 'id'), pg_get_serial_sequence('t', 'n')::regclass, pg_get_serial_sequence('t', 'a'), pg_get_serial_sequence('mart."Item"', 'id');
SELECT pg_get_serial_sequence('t', 'missing');
SELECT pg_get_serial_sequence('missing', 'id');
SELECT seqrelid::regclass, seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax, seqcycle FROM pg_sequence;
SELECT attname, (SELECT seqstart FROM pg_sequence WHERE attidentity <> '' AND seqrelid = pg_get_serial_sequence(attrelid::regclass::text, attname)::regclass::oid) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 AND NOT attisdropped;

-- Dependencies
SELECT ev_class::regclass, rulename, ev_type, is_instead, classid, refclassid, refobjid::regclass, refobjsubid, deptype FROM pg_rewrite r JOIN pg_depend ON objid = r.oid JOIN pg_class c ON c.oid = ev_class WHERE relname IN ('v', 'counted', 'nested');
SELECT classid::regclass, refobjsubid, deptype FROM pg_depend WHERE refobjid IN ('t'::regclass, 't_id_seq'::regclass) AND classid <> 'pg_type'::regclass AND objid NOT IN (SELECT reltoastrelid FROM pg_class);
SELECT objid::regclass, refclassid::regclass, deptype FROM pg_depend WHERE refobjid = 'mart'::regnamespace OR objid = 't_pkey'::regclass;

-- Types and functions
SELECT oid, typname, typlen, typelem, typarray, typcategory, typinput, typoutput, typreceive, typsend FROM pg_type WHERE oid IN (16, 17, 18, 20, 21, 22, 23, 24, 25, 26, 30, 114, 700, 701, 1006, 1007, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1700, 2205, 2206, 2210, 2950, 3802, 4089, 4096) ORDER BY oid;
SELECT typname, proname FROM pg_type JOIN pg_proc p ON p.oid = typreceive WHERE typname IN ('int4', '_int4', 'numeric');
SELECT typname, typsend <> 0, typreceive::text, typinput = 'pg_catalog.array_in'::regproc FROM pg_type WHERE typname IN ('uuid', '_uuid');
SELECT oid::regproc, prokind, proretset, pronargs, prorettype::regtype, proargtypes, pg_get_function_arguments(oid), pg_get_function_result(oid), pg_function_is_visible(oid) FROM pg_proc WHERE proname IN ('split_part', 'bool_and', 'row_number', 'md5', 'int4in', 'cardinality', 'jsonb_object_keys');

-- Privilege functions
SELECT has_table_privilege(1, 'select'), has_table_privilege('t', NULL), has_table_privilege(NULL::name, 't', 'select'), has_schema_privilege(NULL::text, 'usage'), has_database_privilege(NULL::text, 'temp'), pg_has_role(NULL::name, 'usage');
SELECT has_table_privilege('t', 'references'), has_table_privilege('t', 'select with grant option'), has_table_privilege('t_pkey', 'select'), has_sequence_privilege('t_id_seq', 'usage');
SELECT has_table_privilege('t', 'usage');
SELECT has_schema_privilege('mart', 'select');
SELECT pg_has_role(current_user, 'select');
SELECT has_table_privilege('missing', 't', 'select');
SELECT has_schema_privilege('missing', 'usage');
SELECT pg_has_role('missing', 'usage');
SELECT has_column_privilege('t', 'gone', 'select');
GRANT SELECT ON t TO PUBLIC;
SELECT p, has_table_privilege('public', 't', p), has_any_column_privilege('public', 't', p), has_column_privilege('public', 't', 'a', p), has_table_privilege(1::oid, 't', p) FROM unnest(ARRAY['select', 'insert', 'update , SELECT', 'select with grant option']) p;
SELECT has_column_privilege('t', 1::int2, 'select'), has_column_privilege('t', 2::int2, 'select'), has_schema_privilege('public', 1::oid, 'usage'), has_database_privilege('public', 2::oid, 'connect'), has_schema_privilege('public', 'mart', 'usage');
ALTER DEFAULT PRIVILEGES IN SCHEMA mart GRANT SELECT, INSERT ON TABLES TO PUBLIC;
SELECT defaclnamespace::regnamespace, defaclobjtype, pg_get_userbyid(defaclrole) = current_user, split_part(defaclacl::text, '/', 1) FROM pg_default_acl;
