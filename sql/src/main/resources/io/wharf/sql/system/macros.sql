-- The catalog functions that the binder expands in place. Overloads differ in their number of parameters.
PREPARE pg_get_userbyid (oid) AS
SELECT coalesce((SELECT rolname FROM pg_roles WHERE oid = $1), ('unknown (OID=' || $1 || ')')::name);
PREPARE pg_table_is_visible (oid) AS SELECT is_visible FROM wharf_objects WHERE oid = $1;
PREPARE pg_type_is_visible (oid) AS SELECT is_visible IS NOT FALSE FROM pg_type LEFT JOIN wharf_objects USING (oid) WHERE oid = $1;
PREPARE pg_collation_is_visible (oid) AS SELECT true FROM pg_collation WHERE oid = $1;
PREPARE pg_function_is_visible (oid) AS SELECT is_visible IS NOT FALSE FROM pg_proc LEFT JOIN wharf_objects USING (oid) WHERE oid = $1;
PREPARE pg_encoding_to_char (int) AS SELECT (CASE WHEN $1 = 6 THEN 'UTF8' ELSE '' END)::name;
PREPARE pg_my_temp_schema AS SELECT coalesce(max(oid), 0::oid) FROM pg_namespace WHERE nspname = (current_schemas(false))[1] AND nspname ~ '^pg_temp';
-- pg_namespace lists no temporary schema of another session.
PREPARE pg_is_other_temp_schema (oid) AS SELECT CASE WHEN $1 IS NOT NULL THEN false END;
PREPARE pg_is_in_recovery AS SELECT false;

PREPARE pg_get_expr (text, oid) AS SELECT $1;
PREPARE pg_get_expr (text, oid, bool) AS SELECT $1;
PREPARE pg_get_viewdef (oid) AS SELECT wharf_get_view_text($1);
PREPARE pg_get_viewdef (oid, bool) AS SELECT pg_get_viewdef($1);
PREPARE pg_get_constraintdef (oid) AS SELECT definition FROM wharf_objects WHERE oid = $1;
PREPARE pg_get_constraintdef (oid, bool) AS SELECT pg_get_constraintdef($1);
PREPARE pg_get_indexdef (oid) AS SELECT definition FROM wharf_objects WHERE oid = $1 AND index_columns IS NOT NULL;
PREPARE pg_get_indexdef (oid, int, bool) AS
SELECT CASE WHEN $2 = 0 THEN pg_get_indexdef($1)
            ELSE (SELECT coalesce(index_columns[$2], '') FROM wharf_objects WHERE oid = $1) END;

PREPARE pg_get_function_result (oid) AS
SELECT coalesce(result, CASE WHEN proretset THEN 'SETOF ' ELSE '' END || format_type(prorettype, NULL))
FROM pg_proc LEFT JOIN wharf_objects USING (oid) WHERE oid = $1;
PREPARE pg_get_function_arguments (oid) AS
SELECT coalesce(definition, wharf_format_types(proargtypes)) FROM pg_proc LEFT JOIN wharf_objects USING (oid) WHERE oid = $1;
PREPARE pg_get_function_identity_arguments (oid) AS
SELECT coalesce(signature, wharf_format_types(proargtypes)) FROM pg_proc LEFT JOIN wharf_objects USING (oid) WHERE oid = $1;
PREPARE pg_get_function_sqlbody (oid) AS SELECT definition FROM wharf_function_bodies WHERE oid = $1;
PREPARE oidvectortypes (oid[]) AS SELECT wharf_format_types($1);
-- A column is given by its name or its number.
PREPARE wharf_get_column (oid, text) AS
SELECT coalesce((SELECT min(attnum)::int FROM pg_attribute WHERE attrelid = $1 AND $2 IN (attname, attnum::text) AND NOT attisdropped),
                CASE WHEN $1 IN (SELECT oid FROM pg_class) AND $2 !~ '^-?\d+$' THEN wharf_reject_name('column', $2)::int END);
PREPARE pg_get_serial_sequence (oid, text) AS
SELECT nullif(sequence_names[coalesce(array_position(column_names, $2), wharf_reject_name('column', $2)::int)], '')
FROM wharf_objects WHERE oid = $1;

PREPARE col_description (oid, int) AS SELECT description FROM pg_description WHERE objoid = $1 AND objsubid = $2;
PREPARE obj_description (oid) AS SELECT col_description($1, 0);
PREPARE obj_description (oid, name) AS
SELECT description FROM pg_description JOIN pg_class c ON c.oid = classoid WHERE objoid = $1 AND objsubid = 0 AND relname = $2;
PREPARE pg_get_sequence_data (oid) AS SELECT s[1] AS last_value, s[2] = 1 AS is_called FROM wharf_inspect_sequence($1) s;
PREPARE pg_sequence_last_value (oid) AS SELECT last_value FROM pg_get_sequence_data($1) WHERE is_called;
PREPARE pg_options_to_table (text[]) AS
SELECT split_part(o, '=', 1) AS option_name, substring(o, '=(.*)') AS option_value FROM unnest($1) o;
PREPARE pg_table_size (oid) AS SELECT size_bytes FROM wharf_objects WHERE oid = $1;
PREPARE pg_relation_size (oid) AS SELECT pg_table_size($1);
PREPARE pg_indexes_size (oid) AS
SELECT coalesce(sum(size_bytes), 0)::bigint FROM pg_index JOIN wharf_objects ON oid = indexrelid WHERE indrelid = $1;
PREPARE pg_total_relation_size (oid) AS SELECT pg_table_size($1) + pg_indexes_size($1);
PREPARE pg_database_size (text) AS
SELECT wharf_compute_database_size(coalesce((SELECT datname::text FROM pg_database WHERE oid::text = $1), $1));

-- Privileges. A role, schema or database is given by its name or its oid, and privileges as a list with commas.
PREPARE wharf_get_role (text) AS
SELECT coalesce((SELECT oid FROM pg_roles WHERE rolname = $1), substring($1, '^\d+$')::oid, wharf_reject_name('role', $1));
PREPARE acldefault ("char", oid) AS
SELECT array_remove(ARRAY['=' || public_letters || '/' || owner_name, owner_name || '=' || owner_letters || '/' || owner_name], NULL)
FROM (SELECT oid, wharf_quote_grantee(rolname) AS owner_name FROM pg_roles) roles,
     (VALUES ('r', 'arwdD', NULL), ('s', 'rwU', NULL), ('n', 'UC', NULL), ('d', 'CTc', 'Tc'), ('f', 'X', 'X'), ('T', 'U', 'U'))
         kinds (kind, owner_letters, public_letters)
WHERE kind = $1::text AND oid = $2;
PREPARE wharf_get_grantee (text) AS SELECT CASE WHEN $1 = 'public' THEN 0::oid ELSE wharf_get_role(nullif($1, 'public')) END;
-- An unknown name is an error, and an unknown oid is NULL.
PREPARE wharf_reject_object (text, text) AS SELECT CASE WHEN $2 !~ '^\d+$' THEN wharf_reject_name($1, $2) END;
PREPARE wharf_get_schema (text) AS
SELECT coalesce((SELECT oid FROM pg_namespace WHERE $1 IN (nspname, oid::text)), wharf_reject_object('schema', $1));
PREPARE wharf_get_database (text) AS
SELECT coalesce((SELECT oid FROM pg_database WHERE $1 IN (datname, oid::text)), wharf_reject_object('database', $1));
PREPARE wharf_is_superuser (oid) AS SELECT $1 IN (SELECT oid FROM pg_roles WHERE rolsuper);
PREPARE wharf_has_privilege (oid, text, oid, text[]) AS
SELECT CASE WHEN num_nulls($1, $3, $4) = 0 THEN wharf_is_superuser($1) OR EXISTS (
    SELECT 1 FROM wharf_effective_privileges
    WHERE role_oid IN ($1, 0::oid) AND object_type = $2 AND object_oid = $3 AND (privilege_type = ANY ($4)
        OR is_owner AND NOT $4 <@ '{SELECT,INSERT,UPDATE,DELETE,TRUNCATE,USAGE,CREATE,CONNECT,TEMPORARY}'::text[])) END;
PREPARE wharf_has_class_privilege (text, oid, text, text) AS
SELECT CASE WHEN $2 IN (SELECT oid FROM pg_class)
            THEN wharf_has_privilege(wharf_get_grantee($1), replace($3, 'column', 'table'), $2, wharf_parse_privileges($3, $4)) END;
-- Only superusers have the rights of PostgreSQL's predefined roles.
PREPARE wharf_has_role (oid, oid, text[]) AS
SELECT CASE WHEN num_nulls($1, $2, $3) = 0 THEN wharf_is_superuser($1)
    OR $3 && ARRAY['MEMBER', 'USAGE', 'SET'] AND EXISTS (SELECT 1 FROM wharf_effective_roles WHERE member = $1 AND roleid = $2) END;
PREPARE pg_has_role (text, text, text) AS
SELECT wharf_has_role(wharf_get_role($1), CASE WHEN $2 ~ '^pg_' THEN 0::oid ELSE wharf_get_role($2) END, wharf_parse_privileges('role', $3));
PREPARE pg_has_role (text, text) AS SELECT pg_has_role(current_user, $1, $2);
PREPARE has_table_privilege (text, oid, text) AS SELECT wharf_has_class_privilege($1, $2, 'table', $3);
PREPARE has_table_privilege (oid, text) AS SELECT has_table_privilege(current_user, $1, $2);
PREPARE has_sequence_privilege (text, oid, text) AS SELECT wharf_has_class_privilege($1, $2, 'sequence', $3);
PREPARE has_sequence_privilege (oid, text) AS SELECT has_sequence_privilege(current_user, $1, $2);
-- The column number 0 stands for any column.
PREPARE wharf_has_column_privilege (text, oid, int, text) AS
SELECT wharf_has_class_privilege($1, $2, 'column', $4) OR EXISTS (
    SELECT 1 FROM wharf_effective_column_grants
    WHERE role_oid IN (wharf_get_grantee($1), 0::oid) AND object_oid = $2 AND $3 IN (0, column_number)
      AND privilege_type = ANY (wharf_parse_privileges('column', $4)));
PREPARE has_any_column_privilege (text, oid, text) AS SELECT wharf_has_column_privilege($1, $2, 0, $3);
PREPARE has_any_column_privilege (oid, text) AS SELECT has_any_column_privilege(current_user, $1, $2);
PREPARE has_column_privilege (text, oid, text, text) AS
SELECT CASE WHEN wharf_get_column($2, $3) > 0 THEN wharf_has_column_privilege($1, $2, wharf_get_column($2, $3), $4) END;
PREPARE has_column_privilege (oid, text, text) AS SELECT has_column_privilege(current_user, $1, $2, $3);
PREPARE has_schema_privilege (text, text, text) AS
SELECT wharf_has_privilege(wharf_get_grantee($1), 'schema', wharf_get_schema($2), wharf_parse_privileges('schema', $3));
PREPARE has_schema_privilege (text, text) AS SELECT has_schema_privilege(current_user, $1, $2);
PREPARE has_database_privilege (text, text, text) AS
SELECT wharf_has_privilege(wharf_get_grantee($1), 'database', wharf_get_database($2), wharf_parse_privileges('database', $3));
PREPARE has_database_privilege (text, text) AS SELECT has_database_privilege(current_user, $1, $2);

-- Conversions of regclass, regtype, regnamespace and regrole from and to text.
PREPARE to_regclass (text) AS
SELECT oid FROM (SELECT wharf_normalize_name($1) AS name) argument
JOIN (SELECT oid, qualified_name AS name FROM wharf_objects UNION SELECT oid, display_name FROM wharf_objects) names USING (name);
PREPARE to_regnamespace (text) AS SELECT oid FROM pg_namespace WHERE quote_ident(nspname) = wharf_normalize_name($1);
PREPARE to_regrole (text) AS SELECT oid FROM pg_roles WHERE quote_ident(rolname) = wharf_normalize_name($1);
PREPARE regclassout (oid) AS SELECT coalesce((SELECT display_name FROM wharf_objects WHERE oid = $1), wharf_format_oid($1));
PREPARE regnamespaceout (oid) AS SELECT coalesce((SELECT quote_ident(nspname) FROM pg_namespace WHERE oid = $1), wharf_format_oid($1));
PREPARE regroleout (oid) AS SELECT coalesce((SELECT quote_ident(rolname) FROM pg_roles WHERE oid = $1), wharf_format_oid($1));
PREPARE wharf_format_oid (oid) AS SELECT CASE WHEN $1 = 0 THEN '-' ELSE $1::text END;

-- The pair (x, n) is an array; the binder maps the two field names to its subscripts.
PREPARE _pg_expandarray (int[]) AS SELECT ARRAY[unnest($1), generate_subscripts($1, 1)];

-- These describe objects that Wharf does not have.
PREPARE shobj_description (oid, name) AS SELECT NULL::text;
PREPARE pg_tablespace_location (oid) AS SELECT ''::text;
PREPARE pg_get_partkeydef (oid) AS
SELECT CASE partstrat WHEN 'r' THEN 'RANGE (' ELSE 'LIST (' END || quote_ident(attname) || ')'
FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid AND attnum = partattrs[1] WHERE partrelid = $1;
PREPARE pg_get_ruledef (oid, bool) AS SELECT NULL::text;
PREPARE pg_get_triggerdef (oid, bool) AS SELECT NULL::text;
PREPARE pg_get_statisticsobjdef_columns (oid) AS SELECT NULL::text;
PREPARE pg_relation_is_publishable (oid) AS SELECT false;
PREPARE wharf_list_ancestors (oid) AS
SELECT array_remove(ARRAY[oid, inhparent], NULL) FROM pg_class LEFT JOIN pg_inherits ON inhrelid = oid
WHERE oid = $1 AND (relispartition OR relkind = 'p');
PREPARE pg_partition_ancestors (oid) AS SELECT unnest(wharf_list_ancestors($1));
