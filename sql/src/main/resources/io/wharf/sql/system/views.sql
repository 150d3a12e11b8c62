-- The system views. An unqualified name is in pg_catalog.
CREATE VIEW pg_am AS
SELECT *, 0::oid AS amhandler FROM (VALUES (2::oid, 'heap'::name, 't'::"char"), (403, 'btree', 'i'), (405, 'hash', 'i'),
    (783, 'gist', 'i'), (2742, 'gin', 'i'), (3580, 'brin', 'i'), (4000, 'spgist', 'i'),
    (9000, 'projection', 'i')) methods (oid, amname, amtype);

CREATE VIEW pg_collation AS
SELECT oid, collname, 11::oid AS collnamespace, (SELECT min(typowner) FROM pg_type) AS collowner, -1 AS collencoding
FROM (VALUES (100::oid, 'default'::name), (950, 'C'), (951, 'POSIX')) collations (oid, collname);

CREATE VIEW pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default'::name AS spcname, 0::oid AS spcowner, NULL::text[] AS spcacl, NULL::text[] AS spcoptions;

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
       rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil
FROM pg_roles WHERE rolcanlogin;

CREATE VIEW pg_tables AS
SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner, NULL::name AS tablespace,
       relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers, relrowsecurity AS rowsecurity
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p');

CREATE VIEW pg_views AS
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
       pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';

CREATE VIEW pg_matviews AS
SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner, NULL::name AS tablespace,
       relhasindex AS hasindexes, relispopulated AS ispopulated, pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm';

CREATE VIEW pg_indexes AS
SELECT nspname AS schemaname, t.relname AS tablename, i.relname AS indexname, NULL::name AS tablespace,
       pg_get_indexdef(i.oid) AS indexdef
FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid
JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_sequences AS
SELECT nspname AS schemaname, relname AS sequencename, pg_get_userbyid(relowner) AS sequenceowner,
       seqtypid::regtype AS data_type, seqstart AS start_value, seqmin AS min_value, seqmax AS max_value,
       seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size, pg_sequence_last_value(c.oid) AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW information_schema.sequences AS
SELECT current_database() AS sequence_catalog, nspname AS sequence_schema, relname AS sequence_name,
       format_type(seqtypid, NULL)::varchar AS data_type, 8 * typlen AS numeric_precision, 2 AS numeric_precision_radix,
       0 AS numeric_scale, seqstart::varchar AS start_value, seqmin::varchar AS minimum_value,
       seqmax::varchar AS maximum_value, seqincrement::varchar AS increment, 'NO'::varchar AS cycle_option
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_type t ON t.oid = seqtypid
WHERE c.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'i') AND has_sequence_privilege(c.oid, 'SELECT, UPDATE, USAGE');

CREATE VIEW wharf_group_usage AS
SELECT group_name, count(*) AS node_count, sum(session_count) AS session_count,
       sum(statement_count)::bigint AS statement_count, sum(refusal_count)::bigint AS refusal_count,
       sum(cpu_seconds) AS cpu_seconds
FROM wharf_node_usage JOIN wharf_nodes USING (node_id) GROUP BY group_name;

-- The role_oid 0 stands for PUBLIC. Every role may read the system relations.
CREATE VIEW wharf_effective_privileges AS
SELECT member AS role_oid, object_type, object_oid, privilege_type, grantee = owner_name AS is_owner
FROM wharf_all_privileges JOIN pg_roles r ON rolname = grantee JOIN wharf_effective_roles ON roleid = r.oid
UNION ALL
SELECT member, 'table', oid, NULL, true FROM pg_class JOIN wharf_effective_roles ON roleid = relowner WHERE relkind = 'i'
UNION ALL
SELECT 0::oid, object_type, object_oid, privilege_type, false FROM wharf_all_privileges WHERE grantee = 'PUBLIC'
UNION ALL
SELECT 0::oid, 'schema', oid, 'USAGE', false FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema')
UNION ALL
SELECT 0::oid, 'table', c.oid, 'SELECT', false FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname IN ('pg_catalog', 'information_schema');

CREATE VIEW wharf_effective_column_grants AS
SELECT coalesce(member, 0::oid) AS role_oid, object_oid, column_number, privilege_type
FROM wharf_column_grants LEFT JOIN pg_roles r ON rolname = grantee LEFT JOIN wharf_effective_roles ON roleid = r.oid
WHERE member IS NOT NULL OR grantee = 'PUBLIC';

CREATE VIEW pg_stat_statements AS
SELECT r.oid AS userid, d.oid AS dbid, true AS toplevel, queryid, query, sum(calls)::bigint AS calls, sum(total_ms) AS total_exec_time,
       min(min_ms) AS min_exec_time, max(max_ms) AS max_exec_time, sum(total_ms) / sum(calls) AS mean_exec_time,
       sum("rows")::bigint AS "rows"
FROM wharf_query_history h LEFT JOIN pg_roles r ON rolname = usename LEFT JOIN pg_database d ON d.datname = h.datname
WHERE kind <> 'login' AND error_code IS NULL GROUP BY r.oid, d.oid, queryid, query;

CREATE VIEW pg_stat_user_tables AS
SELECT c.oid AS relid, nspname AS schemaname, relname, live_rows AS n_live_tup, deleted_rows AS n_dead_tup
FROM wharf_table_storage JOIN pg_namespace n ON nspname = schema_name JOIN pg_class c ON relnamespace = n.oid AND relname = table_name;

CREATE VIEW pg_policies AS
SELECT nspname AS schemaname, relname AS tablename, polname AS policyname,
       CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive,
       CASE WHEN polroles = '{0}' THEN '{public}'::name[]
            ELSE ARRAY(SELECT rolname FROM pg_roles r WHERE r.oid = ANY (polroles) ORDER BY 1) END AS roles,
       CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END AS cmd,
       polqual AS qual, polwithcheck AS with_check
FROM pg_policy JOIN pg_class c ON c.oid = polrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW information_schema.table_privileges AS
SELECT owner_name AS grantor, grantee, current_database() AS table_catalog, schema_name AS table_schema,
       object_name AS table_name, privilege_type::varchar,
       (CASE WHEN grantee = owner_name THEN 'YES' ELSE 'NO' END)::varchar AS is_grantable,
       (CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END)::varchar AS with_hierarchy
FROM wharf_all_privileges
WHERE object_type = 'table'
  AND (grantee = 'PUBLIC'
       OR grantee IN (SELECT rolname FROM pg_roles WHERE pg_has_role(rolname, 'USAGE'))
       OR object_oid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'table'));

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC';

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner,
       NULL::name AS default_character_set_catalog, NULL::name AS default_character_set_schema,
       NULL::name AS default_character_set_name, NULL::varchar AS sql_path
FROM pg_namespace
WHERE oid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'schema' AND NOT has_privilege);

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
       (CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind <> 'v' THEN 'BASE TABLE' ELSE 'VIEW' END)::varchar
           AS table_type,
       NULL::name AS self_referencing_column_name, NULL::varchar AS reference_generation,
       NULL::name AS user_defined_type_catalog, NULL::name AS user_defined_type_schema,
       NULL::name AS user_defined_type_name,
       (CASE relkind WHEN 'v' THEN 'NO' ELSE 'YES' END)::varchar AS is_insertable_into, 'NO'::varchar AS is_typed,
       NULL::varchar AS commit_action
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'v')
  AND c.oid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'table' AND NOT has_privilege);

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
       (CASE WHEN object_oid IS NULL THEN pg_get_viewdef(c.oid) END)::varchar AS view_definition,
       'NONE'::varchar AS check_option, 'NO'::varchar AS is_updatable, 'NO'::varchar AS is_insertable_into
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
LEFT JOIN wharf_unowned_objects ON object_type = 'table' AND object_oid = c.oid
WHERE relkind = 'v' AND has_privilege IS NOT FALSE;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
       attnum::int AS ordinal_position, (CASE attgenerated WHEN '' THEN adbin END)::varchar AS column_default,
       (CASE WHEN attnotnull OR domain_not_null THEN 'NO' ELSE 'YES' END)::varchar AS is_nullable,
       (CASE WHEN attndims > 0 THEN 'ARRAY' WHEN typtype IN ('d', 'e') THEN 'USER-DEFINED' ELSE format_type(t.oid, NULL) END)::varchar AS data_type,
       CASE WHEN typname IN ('varchar', 'bpchar') THEN modifier END AS character_maximum_length,
       CASE WHEN typname IN ('varchar', 'bpchar', 'text') THEN coalesce(4 * modifier, 1073741824) END
           AS character_octet_length,
       CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24
           WHEN 'float8' THEN 53 WHEN 'numeric' THEN modifier / 65536 END AS numeric_precision,
       CASE WHEN typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2 WHEN typname = 'numeric' THEN 10 END
           AS numeric_precision_radix,
       CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0 WHEN typname = 'numeric' THEN modifier % 65536 END
           AS numeric_scale,
       CASE WHEN typname = 'date' THEN 0
           WHEN typname IN ('time', 'timestamp', 'timestamptz', 'interval') THEN coalesce(modifier + 4, 6) END
           AS datetime_precision,
       NULL::varchar AS interval_type, NULL::int AS interval_precision, NULL::name AS character_set_name,
       NULL::name AS collation_name, domain_schema, domain_name,
       current_database() AS udt_catalog, (SELECT nspname FROM pg_namespace WHERE oid = typnamespace) AS udt_schema, typname AS udt_name,
       (CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END)::varchar AS is_identity,
       (CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END)::varchar AS identity_generation,
       (CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END)::varchar AS is_generated,
       (CASE WHEN attgenerated <> '' THEN adbin END)::varchar AS generation_expression,
       (CASE relkind WHEN 'v' THEN 'NO' ELSE 'YES' END)::varchar AS is_updatable
FROM (SELECT a.*, nullif(coalesce(typtypmod, atttypmod), -1) - 4 AS modifier, coalesce(typbasetype, atttypid) AS base_oid,
             nspname AS domain_schema, typname AS domain_name, typnotnull AS domain_not_null
      FROM pg_attribute a LEFT JOIN pg_type d ON d.oid = atttypid AND typtype = 'd'
      LEFT JOIN pg_namespace dn ON dn.oid = typnamespace) attributes
JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_type t ON t.oid = base_oid
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE relkind IN ('r', 'p', 'v')
  AND (c.oid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'table' AND NOT covers_columns)
       OR (c.oid, attnum::int) IN (SELECT object_oid, column_number FROM wharf_effective_column_grants
                                   WHERE role_oid = 0::oid OR role_oid IN (SELECT oid FROM pg_roles WHERE rolname = current_user)));

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
       current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
       (CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END)::varchar AS constraint_type,
       (CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END)::varchar AS is_deferrable,
       (CASE WHEN condeferred THEN 'YES' ELSE 'NO' END)::varchar AS initially_deferred,
       (CASE WHEN conenforced THEN 'YES' ELSE 'NO' END)::varchar AS enforced,
       (CASE WHEN contype <> 'u' THEN NULL WHEN conindid IN (SELECT indexrelid FROM pg_index WHERE indnullsnotdistinct) THEN 'NO'
             ELSE 'YES' END)::varchar AS nulls_distinct
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE c.oid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'table' AND NOT may_write);

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
       current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
       array_position(conkey, attnum) AS ordinal_position, array_position(indkey[:], confkey[array_position(conkey, attnum)]) AS position_in_unique_constraint
FROM pg_constraint LEFT JOIN pg_index ON indexrelid = conindid
 JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_attribute ON attrelid = conrelid
WHERE contype IN ('p', 'u', 'f') AND attnum = ANY (conkey)
  AND (c.oid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'table' AND NOT covers_columns)
       OR (c.oid, attnum::int) IN (SELECT object_oid, column_number FROM wharf_effective_column_grants
                                   WHERE role_oid = 0::oid OR role_oid IN (SELECT oid FROM pg_roles WHERE rolname = current_user)));

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
       current_database() AS constraint_catalog, (SELECT nspname FROM pg_namespace WHERE oid = connamespace) AS constraint_schema,
       conname AS constraint_name
FROM pg_constraint JOIN pg_class c ON c.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END
JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
WHERE attnum = ANY (coalesce(confkey, conkey)) AND c.oid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'table');

CREATE VIEW information_schema.referential_constraints AS
WITH actions (code, rule) AS (VALUES ('a', 'NO ACTION'), ('r', 'RESTRICT'), ('c', 'CASCADE'), ('n', 'SET NULL'), ('d', 'SET DEFAULT'))
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema, f.conname AS constraint_name,
       CASE WHEN u.oid IS NOT NULL THEN current_database() END AS unique_constraint_catalog,
       un.nspname AS unique_constraint_schema, u.conname AS unique_constraint_name,
       (CASE f.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END)::varchar AS match_option,
       on_update.rule::varchar AS update_rule, on_delete.rule::varchar AS delete_rule
FROM pg_constraint f JOIN pg_namespace n ON n.oid = f.connamespace
JOIN actions on_update ON on_update.code = f.confupdtype::text JOIN actions on_delete ON on_delete.code = f.confdeltype::text
LEFT JOIN pg_constraint u ON u.conindid = f.conindid AND u.contype <> 'f' LEFT JOIN pg_namespace un ON un.oid = u.connamespace
WHERE f.conrelid NOT IN (SELECT object_oid FROM wharf_unowned_objects WHERE object_type = 'table' AND NOT may_write);
