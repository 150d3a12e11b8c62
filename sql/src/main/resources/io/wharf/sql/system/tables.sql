-- The system tables. A row that has no value for a column gets its default, which must be a literal.

-- Computed from the schema.
CREATE TABLE pg_namespace (oid oid, nspname name, nspowner oid, nspacl text[]);
CREATE TABLE pg_class (
    oid oid, relname name, relnamespace oid, reltype oid DEFAULT 0, reloftype oid DEFAULT 0, relowner oid,
    relam oid DEFAULT 0, relfilenode oid DEFAULT 0, reltablespace oid DEFAULT 0, relpages int DEFAULT 0,
    reltuples real DEFAULT -1, relallvisible int DEFAULT 0, reltoastrelid oid DEFAULT 0, relhasindex bool DEFAULT false,
    relisshared bool DEFAULT false, relpersistence "char", relkind "char", relnatts smallint,
    relchecks smallint DEFAULT 0, relhasrules bool DEFAULT false, relhastriggers bool DEFAULT false,
    relhassubclass bool DEFAULT false, relrowsecurity bool DEFAULT false, relforcerowsecurity bool DEFAULT false,
    relispopulated bool DEFAULT true, relreplident "char" DEFAULT 'n', relispartition bool DEFAULT false,
    relacl text[], reloptions text[], relpartbound text, relallfrozen int DEFAULT 0, relfrozenxid oid DEFAULT 0,
    relminmxid oid DEFAULT 0);
CREATE TABLE pg_attribute (
    attrelid oid, attname name, atttypid oid DEFAULT 0, attlen smallint DEFAULT -1, attnum smallint,
    atttypmod int DEFAULT -1, attndims smallint DEFAULT 0, attstorage "char" DEFAULT 'p', attcompression "char" DEFAULT '',
    attnotnull bool DEFAULT false, atthasdef bool DEFAULT false, atthasmissing bool DEFAULT false,
    attidentity "char" DEFAULT '', attgenerated "char" DEFAULT '', attisdropped bool DEFAULT false,
    attislocal bool DEFAULT true, attinhcount smallint DEFAULT 0, attcollation oid, attstattarget smallint,
    attacl text[], attoptions text[], attfdwoptions text[], attalign "char" DEFAULT 'i', attmissingval text[]);
CREATE TABLE pg_description (objoid oid, classoid oid, objsubid int, description text);
CREATE TABLE pg_attrdef (oid oid, adrelid oid, adnum smallint, adbin text);
CREATE TABLE pg_index (
    indexrelid oid, indrelid oid, indnatts smallint, indnkeyatts smallint, indisunique bool,
    indnullsnotdistinct bool DEFAULT false, indisprimary bool, indisexclusion bool DEFAULT false,
    indimmediate bool DEFAULT true, indisclustered bool DEFAULT false, indisvalid bool DEFAULT true,
    indisready bool DEFAULT true, indislive bool DEFAULT true, indisreplident bool DEFAULT false, indkey smallint[],
    indcollation oid[], indclass oid[], indoption smallint[], indexprs text, indpred text);
CREATE TABLE pg_constraint (
    oid oid, conname name, connamespace oid, contype "char", condeferrable bool DEFAULT false,
    condeferred bool DEFAULT false, conenforced bool DEFAULT true, convalidated bool DEFAULT true, conrelid oid,
    contypid oid DEFAULT 0, conindid oid DEFAULT 0, conparentid oid DEFAULT 0, confrelid oid DEFAULT 0,
    confupdtype "char" DEFAULT ' ', confdeltype "char" DEFAULT ' ', confmatchtype "char" DEFAULT ' ',
    conislocal bool DEFAULT true, coninhcount smallint DEFAULT 0, connoinherit bool DEFAULT false,
    conperiod bool DEFAULT false, conkey smallint[], confkey smallint[], confdelsetcols smallint[], conexclop oid[], conbin text);
CREATE TABLE pg_type (
    oid oid, typname name, typnamespace oid DEFAULT 11, typowner oid DEFAULT 0, typlen smallint,
    typtype "char" DEFAULT 'b', typcategory "char", typisdefined bool DEFAULT true, typdelim "char" DEFAULT ',',
    typrelid oid DEFAULT 0, typelem oid DEFAULT 0, typarray oid DEFAULT 0,
    typinput oid DEFAULT 0, typoutput oid DEFAULT 0, typreceive oid DEFAULT 0, typsend oid DEFAULT 0,
    typnotnull bool DEFAULT false, typbasetype oid DEFAULT 0, typtypmod int DEFAULT -1, typndims int DEFAULT 0,
    typcollation oid DEFAULT 0, typdefault text, typdefaultbin text, typacl text[], typstorage "char" DEFAULT 'p');
CREATE TABLE pg_language (
    oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid, laninline oid,
    lanvalidator oid, lanacl text[]);
CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel name);
CREATE TABLE pg_proc (
    oid oid, proname name, pronamespace oid DEFAULT 11, proowner oid DEFAULT 0, prokind "char", proretset bool,
    pronargs smallint, prorettype oid, proargtypes oid[], proallargtypes oid[], proargmodes "char"[], proargnames text[],
    prosrc text, prolang oid DEFAULT 12, proacl text[], probin text, provolatile "char" DEFAULT 'v',
    proisstrict bool DEFAULT false, prosecdef bool DEFAULT false, proleakproof bool DEFAULT false, proconfig text[],
    procost real DEFAULT 100, prorows real DEFAULT 0, protrftypes oid[], prosupport oid DEFAULT 0, proparallel "char" DEFAULT 'u');
CREATE TABLE pg_depend (
    classid oid, objid oid, objsubid int, refclassid oid, refobjid oid, refobjsubid int, deptype "char");
CREATE TABLE pg_rewrite (
    oid oid, rulename name DEFAULT '_RETURN', ev_class oid, ev_type "char" DEFAULT '1', ev_enabled "char" DEFAULT 'O',
    is_instead bool DEFAULT true);
CREATE TABLE pg_sequence (
    seqrelid oid, seqtypid oid, seqstart bigint, seqincrement bigint, seqmax bigint, seqmin bigint,
    seqcache bigint DEFAULT 1, seqcycle bool DEFAULT false);
CREATE TABLE pg_get_keywords (word text);
-- What the catalog functions look up about a relation or constraint. display_name is its text as a regclass.
-- sequence_names has an element for each of column_names, which is empty if the column has no sequence.
CREATE TABLE wharf_objects (
    oid oid, qualified_name text, display_name text, is_visible bool, definition text, size_bytes bigint DEFAULT 0,
    index_columns text[], column_names text[], sequence_names text[], signature text, result text);

-- Supplied through ClusterInformation.listRows.
CREATE TABLE pg_database (
    oid oid, datname name, datdba oid, encoding int DEFAULT 6, datlocprovider "char" DEFAULT 'b',
    datistemplate bool DEFAULT false, datallowconn bool DEFAULT true, datconnlimit int DEFAULT -1,
    dattablespace oid DEFAULT 1663, datcollate text DEFAULT 'C', datctype text DEFAULT 'C', datlocale text DEFAULT 'C.UTF-8',
    daticurules text, datacl text[], datfrozenxid oid DEFAULT 0, datminmxid oid DEFAULT 0, datcollversion text);
CREATE TABLE pg_roles (
    rolname name, rolsuper bool, rolinherit bool DEFAULT true, rolcreaterole bool, rolcreatedb bool, rolcanlogin bool,
    rolreplication bool DEFAULT false, rolconnlimit int DEFAULT -1, rolpassword text DEFAULT '********',
    rolvaliduntil timestamptz, rolbypassrls bool DEFAULT false, rolconfig text[], oid oid);
CREATE TABLE pg_settings (name text, setting text, unit text, short_desc text, source text, boot_val text);
CREATE TABLE pg_cursors (name text, is_holdable bool, is_binary bool DEFAULT false, is_scrollable bool DEFAULT false);
CREATE TABLE pg_auth_members (
    roleid oid, member oid, grantor oid, admin_option bool DEFAULT false, inherit_option bool DEFAULT true,
    set_option bool DEFAULT true);
CREATE TABLE pg_db_role_setting (setdatabase oid, setrole oid, setconfig text[]);
CREATE TABLE pg_locks (
    locktype text, database oid, relation oid, page int, tuple smallint, virtualxid text, classid oid, objid oid,
    objsubid smallint, virtualtransaction text, pid int, mode text, granted bool, fastpath bool DEFAULT false);
CREATE TABLE pg_default_acl (
    oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype "char" DEFAULT 'r', defaclacl text[]);
-- The reflexive and transitive closure of pg_auth_members.
CREATE TABLE wharf_effective_roles (roleid oid, member oid);
-- The schemas and relations that the current role does not own. information_schema hides those without a privilege.
CREATE TABLE wharf_unowned_objects (object_type text, object_oid oid, has_privilege bool, may_write bool, covers_columns bool);
CREATE TABLE wharf_privileges (
    object_type text, object_oid oid, schema_name name, object_name name, owner_name name, grantee name,
    privilege_type text);
CREATE TABLE wharf_all_privileges (
    object_type text, object_oid oid, schema_name name, object_name name, owner_name name, grantee name,
    privilege_type text);
CREATE TABLE wharf_column_grants (object_oid oid, column_number int, column_name name, grantee name, privilege_type text);
CREATE TABLE pg_stat_activity (
    datname name, pid int, usename name, application_name text, backend_start timestamptz, xact_start timestamptz,
    query_start timestamptz, state text, query text, backend_type text DEFAULT 'client backend', changed_rows bigint,
    wait_event_type text, wait_event text, node_id text, group_name text);
CREATE TABLE wharf_nodes (node_id text, group_name text, host text, sql_port int, state text, incarnation bigint);
CREATE TABLE wharf_databases (database_name name, preferred_group text, owner_group text, owner_node text, epoch bigint);
CREATE TABLE wharf_statement_history (
    datname name, pid int, usename name, query_start timestamptz, duration_ms float8, changed_rows bigint, failed bool,
    query text);
CREATE TABLE wharf_query_history (
    kind text, group_name text, node_id text, datname name, usename name, first_start timestamptz, last_end timestamptz, calls bigint,
    total_ms float8, min_ms float8, max_ms float8, cpu_ms float8, "rows" bigint, fetched_bytes bigint, error_code text, queryid bigint,
    query text);
CREATE TABLE wharf_node_usage (
    node_id text, session_count int, statement_count bigint, refusal_count bigint, cpu_seconds float8);
CREATE TABLE wharf_commits (
    version bigint, epoch bigint, is_takeover bool, transaction_count int, schema_change_count int, rewrite_count int,
    written_tables text[], size_bytes int, commit_time timestamptz);
CREATE TABLE wharf_ownership_history (
    epoch bigint, owner_group text, owner_node text, first_version bigint, takeover_time timestamptz);
CREATE TABLE wharf_history (retention interval, oldest_version bigint, current_version bigint);
CREATE TABLE wharf_streams (
    schema_name text, stream_name text, table_schema text, table_name text, append_only boolean, retention interval,
    position_version bigint, position_time timestamptz, has_changes boolean, lag interval, stale boolean, stale_after timestamptz);
CREATE TABLE wharf_materialized_views (
    schema_name text, view_name text, target_lag interval, compute_group text, refresh_mode text, full_reason text,
    refresh_count bigint, refresh_duration interval, changed_rows bigint, source_version bigint, source_time timestamptz,
    has_changes boolean, lag interval, failure_count bigint, failure_time timestamptz, last_error text);
CREATE TABLE wharf_pins (node_id text, database_name name, standing_version bigint, held_versions bigint[]);
CREATE TABLE wharf_table_storage (
    schema_name name, table_name name, live_rows bigint DEFAULT 0, deleted_rows bigint DEFAULT 0,
    file_count bigint DEFAULT 0, file_bytes bigint DEFAULT 0, unflushed_rows bigint DEFAULT 0,
    unflushed_bytes bigint DEFAULT 0);
CREATE TABLE wharf_index_storage (
    schema_name name, table_name name, index_name name, run_count bigint, entry_count bigint, size_bytes bigint,
    unindexed_files bigint, built_fraction float8);
CREATE TABLE wharf_retention (
    schema_name name, table_name name, column_name name, period interval, state text, deleted_before text,
    deleted_rows bigint DEFAULT 0, last_step_at timestamptz, last_error text, clock_lag interval);
CREATE TABLE wharf_index_advice (
    schema_name name, table_name name, index_columns text[], scan_count bigint, scanned_rows bigint, definition text);

-- Always empty, because Wharf has no such objects.
CREATE TABLE pg_shdescription (objoid oid, classoid oid, description text);
CREATE TABLE pg_available_extensions (name name, default_version text, installed_version text, comment text);
CREATE TABLE pg_extension (
    oid oid, extname name, extowner oid, extnamespace oid, extversion text, extrelocatable bool, extconfig oid[],
    extcondition text[]);
CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int, inhdetachpending bool);
CREATE TABLE pg_opclass (oid oid, opcmethod oid, opcname name, opcnamespace oid, opcintype oid, opcdefault bool, opcowner oid);
CREATE TABLE pg_partitioned_table (partrelid oid, partstrat "char", partnatts smallint, partattrs smallint[], partclass oid[]);
CREATE TABLE pg_policy (
    oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles oid[], polqual text,
    polwithcheck text);
CREATE TABLE pg_publication (
    oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool,
    pubtruncate bool, pubviaroot bool, pubgencols "char");
CREATE TABLE pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs smallint[]);
CREATE TABLE pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_statistic_ext (
    oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxkeys smallint[], stxstattarget smallint,
    stxkind "char"[]);
CREATE TABLE pg_trigger (oid oid, tgrelid oid, tgname name, tgenabled "char", tgisinternal bool, tgconstraint oid, tgparentid oid);
CREATE TABLE pg_amop (oid oid, amopfamily oid);
CREATE TABLE pg_amproc (oid oid, amprocfamily oid);
CREATE TABLE pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext "char", castmethod "char");
CREATE TABLE pg_conversion (oid oid, conname name, connamespace oid, conowner oid);
CREATE TABLE pg_event_trigger (
    oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled "char", evttags text[]);
CREATE TABLE pg_foreign_data_wrapper (
    oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl text[], fdwoptions text[]);
CREATE TABLE pg_foreign_server (
    oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl text[], srvoptions text[]);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_init_privs (objoid oid, classoid oid, objsubid int, privtype "char", initprivs text[]);
CREATE TABLE pg_largeobject_metadata (oid oid, lomowner oid, lomacl text[]);
CREATE TABLE pg_operator (
    oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind "char", oprleft oid, oprright oid, oprcode oid);
CREATE TABLE pg_opfamily (oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid);
CREATE TABLE pg_parameter_acl (oid oid, parname text, paracl text[]);
CREATE TABLE pg_seclabels (objoid oid, classoid oid, objsubid int, provider text, label text);
CREATE TABLE pg_seclabel (objoid oid, classoid oid, objsubid int, provider text, label text);
CREATE TABLE pg_shseclabel (objoid oid, classoid oid, provider text, label text);
CREATE TABLE pg_subscription (
    oid oid, subdbid oid, subname name, subowner oid, subenabled bool, subbinary bool DEFAULT false, substream "char" DEFAULT 'f',
    subtwophasestate "char" DEFAULT 'd', subdisableonerr bool, subpasswordrequired bool DEFAULT true,
    subrunasowner bool DEFAULT false, subfailover bool DEFAULT false,
    subconninfo text, subslotname name, subsynccommit text DEFAULT 'off', subpublications text[], suborigin text DEFAULT 'any',
    subskiplsn text DEFAULT '0/0');
CREATE TABLE pg_subscription_rel (srsubid oid, srrelid oid, srsubstate "char", srsublsn text);
CREATE TABLE pg_stat_subscription (
    subid oid, subname name, worker_type text DEFAULT 'apply', pid int, leader_pid int, relid oid, received_lsn text,
    last_msg_send_time timestamptz, last_msg_receipt_time timestamptz, latest_end_lsn text, latest_end_time timestamptz,
    apply_lag interval, last_error text);
CREATE TABLE pg_stat_subscription_stats (subid oid, subname name, apply_error_count bigint, sync_error_count bigint);
CREATE TABLE pg_transform (oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid);
CREATE TABLE pg_ts_config (oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid);
CREATE TABLE pg_ts_dict (oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text);
CREATE TABLE pg_ts_parser (
    oid oid, prsname name, prsnamespace oid, prsstart oid, prstoken oid, prsend oid, prsheadline oid, prslextype oid);
CREATE TABLE pg_ts_template (oid oid, tmplname name, tmplnamespace oid, tmplinit oid, tmpllexize oid);
CREATE TABLE wharf_function_bodies (oid oid, definition text);
