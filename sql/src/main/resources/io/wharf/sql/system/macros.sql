-- The catalog functions that the binder expands in place. Overloads differ in their number of parameters.
PREPARE pg_get_userbyid (oid) AS
SELECT coalesce((SELECT rolname FROM pg_roles WHERE oid = $1), ('unknown (OID=' || $1 || ')')::name);
PREPARE pg_table_is_visible (oid) AS SELECT is_visible FROM wharf_objects WHERE oid = $1;
PREPARE pg_type_is_visible (oid) AS SELECT true FROM pg_type WHERE oid = $1;
PREPARE pg_collation_is_visible (oid) AS SELECT true FROM pg_collation WHERE oid = $1;
PREPARE pg_function_is_visible (oid) AS SELECT NULL::bool;
PREPARE pg_encoding_to_char (int) AS SELECT (CASE WHEN $1 = 6 THEN 'UTF8' ELSE '' END)::name;
PREPARE pg_my_temp_schema AS SELECT coalesce(max(oid), 0::oid) FROM pg_namespace WHERE nspname = (current_schemas(false))[1] AND nspname ~ '^pg_temp';
PREPARE pg_is_in_recovery AS SELECT false;

PREPARE pg_get_expr (text, oid) AS SELECT $1;
PREPARE pg_get_expr (text, oid, bool) AS SELECT $1;
PREPARE pg_get_viewdef (oid) AS SELECT definition FROM wharf_objects WHERE oid = $1;
PREPARE pg_get_viewdef (oid, bool) AS SELECT pg_get_viewdef($1);
PREPARE pg_get_constraintdef (oid) AS SELECT definition FROM wharf_objects WHERE oid = $1;
PREPARE pg_get_constraintdef (oid, bool) AS SELECT pg_get_constraintdef($1);
PREPARE pg_get_indexdef (oid) AS SELECT definition FROM wharf_objects WHERE oid = $1;
PREPARE pg_get_indexdef (oid, int, bool) AS
SELECT CASE WHEN $2 = 0 THEN pg_get_indexdef($1)
            ELSE (SELECT coalesce(index_columns[$2], '') FROM wharf_objects WHERE oid = $1) END;

PREPARE col_description (oid, int) AS SELECT description FROM pg_description WHERE objoid = $1 AND objsubid = $2;
PREPARE obj_description (oid) AS SELECT col_description($1, 0);
PREPARE obj_description (oid, name) AS SELECT CASE WHEN $2 = 'pg_class' THEN col_description($1, 0) END;
PREPARE pg_table_size (oid) AS SELECT size_bytes FROM wharf_objects WHERE oid = $1;
PREPARE pg_relation_size (oid) AS SELECT pg_table_size($1);
PREPARE pg_total_relation_size (oid) AS SELECT pg_table_size($1);
PREPARE pg_database_size (text) AS
SELECT wharf_compute_database_size(coalesce((SELECT datname::text FROM pg_database WHERE oid::text = $1), $1));

-- Privileges. A role, schema or database is given by its name or its oid, and privileges as a list with commas.
PREPARE wharf_get_role (text) AS
SELECT coalesce((SELECT oid FROM pg_roles WHERE $1 IN (rolname, oid::text)), wharf_reject_name('role', $1));
PREPARE wharf_get_schema (text) AS
SELECT coalesce((SELECT oid FROM pg_namespace WHERE $1 IN (nspname, oid::text)), wharf_reject_name('schema', $1));
PREPARE wharf_get_database (text) AS
SELECT coalesce((SELECT oid FROM pg_database WHERE $1 IN (datname, oid::text)), wharf_reject_name('database', $1));
PREPARE wharf_has_privilege (oid, text, oid, text) AS
SELECT EXISTS (
    SELECT 1 FROM wharf_effective_privileges
    WHERE role_oid = $1 AND object_type = $2 AND object_oid = $3
      AND privilege_type = ANY (string_to_array(regexp_replace(upper(replace($4, ' ', '')), 'TEMP(,|$)', 'TEMPORARY\1'), ',')));
-- Only superusers have the rights of PostgreSQL's predefined roles, and there is no SET ROLE.
PREPARE pg_has_role (text, text, text) AS
SELECT EXISTS (
    SELECT 1 FROM pg_roles JOIN wharf_effective_roles ON member = oid
    WHERE oid = wharf_get_role($1)
      AND (rolsuper OR upper($3) IN ('MEMBER', 'USAGE') AND roleid = CASE WHEN $2 !~ '^pg_' THEN wharf_get_role($2) END));
PREPARE pg_has_role (text, text) AS SELECT pg_has_role(current_user, $1, $2);
PREPARE has_table_privilege (text, oid, text) AS
SELECT CASE WHEN $2 IN (SELECT oid FROM wharf_objects) THEN wharf_has_privilege(wharf_get_role($1), 'table', $2, $3) END;
PREPARE has_table_privilege (oid, text) AS SELECT has_table_privilege(current_user, $1, $2);
PREPARE has_schema_privilege (text, text, text) AS
SELECT wharf_has_privilege(wharf_get_role($1), 'schema', wharf_get_schema($2), $3);
PREPARE has_schema_privilege (text, text) AS SELECT has_schema_privilege(current_user, $1, $2);
PREPARE has_database_privilege (text, text, text) AS
SELECT wharf_has_privilege(wharf_get_role($1), 'database', wharf_get_database($2), $3);
PREPARE has_database_privilege (text, text) AS SELECT has_database_privilege(current_user, $1, $2);

-- Conversions of regclass, regtype, regnamespace and regrole from and to text.
PREPARE to_regclass (text) AS SELECT oid FROM wharf_objects WHERE wharf_normalize_name($1) IN (qualified_name, display_name);
PREPARE to_regnamespace (text) AS SELECT oid FROM pg_namespace WHERE quote_ident(nspname) = wharf_normalize_name($1);
PREPARE to_regrole (text) AS SELECT oid FROM pg_roles WHERE quote_ident(rolname) = wharf_normalize_name($1);
PREPARE regclassout (oid) AS SELECT coalesce((SELECT display_name FROM wharf_objects WHERE oid = $1), wharf_format_oid($1));
PREPARE regnamespaceout (oid) AS SELECT coalesce((SELECT quote_ident(nspname) FROM pg_namespace WHERE oid = $1), wharf_format_oid($1));
PREPARE regroleout (oid) AS SELECT coalesce((SELECT quote_ident(rolname) FROM pg_roles WHERE oid = $1), wharf_format_oid($1));
PREPARE regtypeout (oid) AS SELECT format_type($1, NULL);
PREPARE wharf_format_oid (oid) AS SELECT CASE WHEN $1 = 0 THEN '-' ELSE $1::text END;

-- The pair (x, n) is an array; the binder maps the two field names to its subscripts.
PREPARE _pg_expandarray (int[]) AS SELECT ARRAY[unnest($1), generate_subscripts($1, 1)];

-- These describe objects that Wharf does not have.
PREPARE shobj_description (oid, name) AS SELECT NULL::text;
PREPARE pg_get_serial_sequence (text, text) AS SELECT NULL::text;
PREPARE pg_tablespace_location (oid) AS SELECT ''::text;
PREPARE pg_get_partkeydef (oid) AS SELECT NULL::text;
PREPARE pg_get_ruledef (oid, bool) AS SELECT NULL::text;
PREPARE pg_get_triggerdef (oid, bool) AS SELECT NULL::text;
PREPARE pg_get_function_result (oid) AS SELECT NULL::text;
PREPARE pg_get_function_arguments (oid) AS SELECT NULL::text;
PREPARE pg_get_statisticsobjdef_columns (oid) AS SELECT NULL::text;
PREPARE pg_relation_is_publishable (oid) AS SELECT false;
PREPARE pg_partition_ancestors (oid) AS SELECT unnest('{}'::oid[]);
