package io.wharf.engine.settings;

import static io.wharf.engine.settings.Normalizers.acceptOneOf;
import static io.wharf.engine.settings.Normalizers.restrictValues;

import com.google.common.base.Splitter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TimeZones;
import io.wharf.engine.settings.Setting.Normalizer;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.sql.command.Command.IsolationLevel;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The run-time parameters that Wharf knows. The constants are lower-case keys. */
public final class Settings {
    public static final String APPLICATION_NAME = "application_name";
    public static final String CLIENT_MIN_MESSAGES = "client_min_messages";
    public static final String COMPUTE_GROUP = "compute_group";
    public static final String COMPUTE_NODE = "compute_node";
    public static final String DEFAULT_ISOLATION = "default_transaction_isolation";
    public static final String DEFAULT_READ_ONLY = "default_transaction_read_only";
    public static final String IDLE_TRANSACTION_TIMEOUT = "idle_in_transaction_session_timeout";
    public static final String IS_SUPERUSER = "is_superuser";
    public static final String LOCK_TIMEOUT = "lock_timeout";
    public static final String QUERY_HISTORY_HOURS = "query_history_hours";
    public static final String READ_CONSISTENCY = "read_consistency";
    public static final String ROLE = "role";
    public static final String REPLICATION_ROLE = "session_replication_role";
    public static final String SEARCH_PATH = "search_path";
    public static final String SESSION_AUTHORIZATION = "session_authorization";
    public static final String STATEMENT_TIMEOUT = "statement_timeout";
    public static final String TIME_ZONE = "timezone";
    public static final String TRANSACTION_ISOLATION = "transaction_isolation";
    public static final String TRANSACTION_READ_ONLY = "transaction_read_only";

    /** The value of {@link #ROLE} while the session acts as its own user. */
    public static final String NO_ROLE = "none";

    /** The values of {@code client_min_messages}, in ascending severity. */
    static final List<String> MESSAGE_LEVELS =
            List.of("debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error");

    private static final Pattern NAME_PART = Pattern.compile("[a-z_\\P{ASCII}][\\w$\\P{ASCII}]*");
    private static final Map<String, Setting> SETTINGS_BY_KEY = new TreeMap<>();

    static {
        Normalizer constant = Normalizers.rejectChanges();
        Normalizer flag = Normalizers::normalizeBoolean;
        Normalizer duration = Normalizers::normalizeDuration;
        Normalizer text = Normalizers::acceptText;
        Normalizer isolation = acceptOneOf("serializable", "repeatable read", "read committed", "read uncommitted");

        addReported(APPLICATION_NAME, "", text, "The application name in system views.");
        addReported("client_encoding", "UTF8", Normalizers::normalizeEncoding, "The client's character encoding.");
        addReported("DateStyle", "ISO, MDY", Normalizers::normalizeDateStyle, "The format of dates and times.");
        addReported(DEFAULT_READ_ONLY, "off", flag, "Whether new transactions are read-only.");
        addReported("in_hot_standby", "off", constant, "Always off: every node accepts writes.");
        addReported("integer_datetimes", "on", constant, "Whether timestamps are integers.");
        addReported(
                "IntervalStyle",
                "postgres",
                restrictValues(acceptOneOf("postgres", "postgres_verbose", "sql_standard", "iso_8601"), "postgres"),
                "The format of intervals.");
        addReported(IS_SUPERUSER, "off", constant, "Whether the user is a superuser.");
        addReported("scram_iterations", "4096", restrictValues(text, "4096"), "The iteration count of new passwords.");
        addReported(SEARCH_PATH, "\"$user\", public", SearchPaths::validatePath, "The schemas of unqualified names.");
        addReported("server_encoding", "UTF8", constant, "The character encoding of stored text.");
        addReported("server_version", "18.0", constant, "The PostgreSQL version whose dialect Wharf implements.");
        addReported(SESSION_AUTHORIZATION, "", constant, "The user name.");
        addReported("standard_conforming_strings", "on", restrictValues(flag, "on"), "Backslashes are literal.");
        addReported("TimeZone", "UTC", Normalizers::normalizeTimeZone, "The time zone of timestamp input and output.");

        add("bytea_output", "hex", restrictValues(acceptOneOf("hex", "escape"), "hex"), "The format of bytea.");
        add(
                "check_function_bodies",
                "on",
                flag,
                "No effect: a missing object in a function's body is an error of the call.");
        add(
                CLIENT_MIN_MESSAGES,
                "notice",
                acceptOneOf(MESSAGE_LEVELS.toArray(String[]::new)),
                "The lowest severity that is sent to the client.");
        add(COMPUTE_GROUP, "", constant, "The compute group of this node.");
        add(COMPUTE_NODE, "", constant, "The id of this node.");
        add("default_table_access_method", "heap", restrictValues(text, "heap"), "There is one access method.");
        add("default_tablespace", "", restrictValues(text, ""), "There are no tablespaces.");
        add(DEFAULT_ISOLATION, "repeatable read", isolation, "The isolation level of new transactions.");
        add(PhysicalPlanner.ENABLE_LOCAL_EXECUTOR, "on", flag, "With off, DuckDB runs all queries of the session.");
        add(QUERY_HISTORY_HOURS, "24", Normalizers::normalizeCount, "The hours that wharf_query_history shows.");
        add("extra_float_digits", "1", restrictValues(text, "1", "2", "3"), "Floats print in shortest exact form.");
        add(
                IDLE_TRANSACTION_TIMEOUT,
                "0",
                duration,
                "Ends a session that is idle in a transaction block; 0 disables it.");
        add(LOCK_TIMEOUT, "0", duration, "The maximum wait for LOCK TABLE or an advisory lock; 0 disables it.");
        add("maintenance_work_mem", "64MB", text, "No effect: the node's configuration limits memory.");
        add("max_identifier_length", "63", constant, "The maximum identifier length.");
        add(
                RoleLimits.MAX_LARGE_QUERIES,
                "-1",
                Normalizers::normalizeCountLimit,
                "How many large queries of the role each node computes at once; -1 is no limit.");
        add(RoleLimits.MAX_STATEMENT_TIME, "0", duration, "The role's highest statement_timeout; 0 is no limit.");
        add(
                RoleLimits.TEMP_FILE_LIMIT,
                "-1",
                Normalizers::normalizeSizeLimit,
                "The size of the role's spill files on each node; -1 is no limit.");
        add("max_index_keys", "32", constant, "The maximum number of primary key columns.");
        add("password_encryption", "scram-sha-256", restrictValues(text, "scram-sha-256"), "The password hash.");
        add(
                READ_CONSISTENCY,
                "bounded",
                acceptOneOf("bounded", "strong"),
                "With strong, each snapshot includes every commit acknowledged before it.");
        add(ROLE, NO_ROLE, text, "The role whose privileges the session uses.");
        add("row_security", "on", flag, "If off, a statement to which row security applies is an error.");
        add("timezone_version", TimeZones.readRulesVersion(), constant, "The release of the IANA time zone rules.");
        add("server_version_num", "180000", constant, "The server version as an integer.");
        add(STATEMENT_TIMEOUT, "0", duration, "The maximum duration of a statement; 0 disables the timeout.");
        add(
                "synchronous_commit",
                "on",
                acceptOneOf("on", "off", "local", "remote_write", "remote_apply"),
                "No effect: every commit is durable before it is acknowledged.");
        add(TRANSACTION_ISOLATION, "repeatable read", isolation, "The isolation level of this transaction.");
        add(TRANSACTION_READ_ONLY, "off", flag, "Whether this transaction is read-only.");
        add("transaction_timeout", "0", restrictValues(duration, "0"), "Always disabled.");
        add("work_mem", "4MB", text, "No effect: the node's configuration limits memory.");
        add("xmloption", "content", acceptOneOf("content", "document"), "No effect: there is no XML type.");
        addCompatibilitySettings();
    }

    /** Adds the parameters that tools set or read, and that are fixed or change no result in Wharf. */
    private static void addCompatibilitySettings() {
        Normalizer flag = Normalizers::normalizeBoolean;
        Normalizer text = Normalizers::acceptText;
        String tuningDescription = "No effect: it tunes PostgreSQL's planner or executor.";
        add("jit", "off", flag, tuningDescription);
        add("synchronize_seqscans", "on", flag, tuningDescription);
        Splitter.on(' ')
                .split(
                        "bitmapscan hashagg hashjoin indexonlyscan indexscan material memoize mergejoin nestloop seqscan sort")
                .forEach(operator -> add("enable_" + operator, "on", flag, tuningDescription));
        Map.of(
                        "cursor_tuple_fraction", "0.1",
                        "default_statistics_target", "100",
                        "effective_cache_size", "4GB",
                        "from_collapse_limit", "8",
                        "join_collapse_limit", "8",
                        "max_parallel_maintenance_workers", "2",
                        "max_parallel_workers_per_gather", "2",
                        "plan_cache_mode", "auto",
                        "random_page_cost", "4",
                        "temp_buffers", "8MB")
                .forEach((key, value) -> add(key, value, text, tuningDescription));
        Map.of(
                        "array_nulls", "on",
                        "default_with_oids", "off",
                        "quote_all_identifiers", "off",
                        "transform_null_equals", "off")
                .forEach((key, value) -> add(key, value, restrictValues(flag, value), "Always " + value + "."));
        List.of("lc_messages", "lc_monetary", "lc_numeric", "lc_time")
                .forEach(key -> add(key, "C", restrictValues(text, "C", "POSIX", "C.UTF-8"), "Always the C locale."));
        add("idle_session_timeout", "0", restrictValues(Normalizers::normalizeDuration, "0"), "Always disabled.");
        add("escape_string_warning", "on", flag, "No effect: backslashes are literal.");
        add("default_transaction_deferrable", "off", flag, "No effect: read-only transactions never conflict.");
        add(
                REPLICATION_ROLE,
                "origin",
                acceptOneOf("origin", "replica", "local"),
                "With replica, foreign keys run no actions and are checked at the commit.");
    }

    private Settings() {}

    private static void addReported(String name, String defaultValue, Normalizer normalizer, String description) {
        Setting setting = new Setting(name, defaultValue, true, normalizer, description);
        SETTINGS_BY_KEY.put(setting.getKey(), setting);
    }

    private static void add(String key, String defaultValue, Normalizer normalizer, String description) {
        SETTINGS_BY_KEY.put(key, new Setting(key, defaultValue, false, normalizer, description));
    }

    /** Returns the built-in parameters in name order. */
    public static Collection<Setting> getAllSettings() {
        return Collections.unmodifiableCollection(SETTINGS_BY_KEY.values());
    }

    /** Returns a built-in parameter, or a custom text parameter if {@code name} contains a dot. Else error 42704. */
    public static Setting getSetting(String name) {
        String key = name.toLowerCase(Locale.ROOT);
        Setting setting = SETTINGS_BY_KEY.get(key);
        if (setting != null) {
            return setting;
        }
        if (key.contains(".")) {
            return new Setting(key, "", false, Settings::checkCustomName, "");
        }
        throw createUnrecognized(name);
    }

    private static String checkCustomName(String name, String value) {
        if (!Splitter.on('.').splitToStream(name).allMatch(NAME_PART.asMatchPredicate())) {
            throw new WharfException(
                            SqlState.INVALID_NAME, "invalid configuration parameter name \"%s\"".formatted(name))
                    .withDetail("The name of a custom parameter consists of simple identifiers, separated by dots.");
        }
        return value;
    }

    public static WharfException createUnrecognized(String name) {
        return new WharfException(
                SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"".formatted(name));
    }

    /** Joins the arguments of a SET statement into one value. */
    public static String joinArguments(Setting setting, List<String> arguments) {
        if (setting.getKey().equals(SEARCH_PATH)) {
            return SearchPaths.formatPath(arguments);
        }
        if (arguments.size() > 1 && !setting.getKey().equals("datestyle")) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE, "SET %s takes only one argument".formatted(setting.name()));
        }
        return String.join(", ", arguments);
    }

    public static String formatIsolationLevel(IsolationLevel level) {
        return level.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    /** Parses a normalized isolation level. */
    public static IsolationLevel parseIsolationLevel(String value) {
        return IsolationLevel.valueOf(value.toUpperCase(Locale.ROOT).replace(' ', '_'));
    }

    public static String formatBoolean(boolean value) {
        return value ? "on" : "off";
    }
}
