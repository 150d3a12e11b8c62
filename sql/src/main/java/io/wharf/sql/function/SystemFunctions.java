package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Functions of the session, and those that accept any type. */
final class SystemFunctions {

    private SystemFunctions() {}

    static void defineAll(Registry registry) {
        defineExtreme(registry, "greatest", 1);
        defineExtreme(registry, "least", -1);
        registry.define("num_nulls(any...) -> int4").withNullArguments().withJava(SystemFunctions::countNulls);
        registry.define("num_nonnulls(any...) -> int4")
                .withNullArguments()
                .withJava(call -> call.size() - countNulls(call));
        registry.define("pg_typeof(any) -> oid").withNullArguments().withJava(call ->
                (long) call.getType(0).getOid());
        registry.define("gen_random_uuid, uuidv4() -> uuid")
                .withVolatility(Volatility.VOLATILE)
                .withSql("uuid()")
                .withJava(_ -> UUID.randomUUID());
        registry.define("uuidv7() -> uuid")
                .withVolatility(Volatility.VOLATILE)
                .withJava(_ -> TimeOrderedUuids.generateUuid());
        // It has no Java form, because only DuckDB's sleep can be cancelled.
        registry.define("pg_sleep(float8) -> text")
                .withVolatility(Volatility.VOLATILE)
                .withSql("concat(sleep_ms(CAST(greatest({0}, 0) * 1000 AS BIGINT)))");
        defineSessionFunctions(registry);
        LockFunctions.defineAll(registry);
        SequenceFunctions.defineAll(registry);
        registry.define("wharf_name_subscript(name, int4) -> text").withJava(call -> {
            int index = call.getInt(1);
            return index < 0 || index >= call.getText(0).length()
                    ? null
                    : Character.toString(call.getText(0).codePointAt(index));
        });
    }

    private static void defineSessionFunctions(Registry registry) {
        registry.define("version() -> text")
                .withSession()
                .withJava(call -> "PostgreSQL " + call.getSession().findSetting("server_version") + " (Wharf)");
        registry.define("current_database, current_catalog() -> name")
                .withSession()
                .withJava(call -> call.getSession().getDatabaseName());
        registry.define("session_user() -> name")
                .withSession()
                .withJava(call -> call.getSession().findSetting("session_authorization"));
        registry.define("current_user, current_role, user() -> name")
                .withSession()
                .withJava(call -> call.getSession().getUserName());
        registry.define("wharf_get_view_text(oid) -> text")
                .withSession()
                .withJava(call -> call.getSession().findViewText(call.getLong(0)));
        registry.define("pg_backend_pid() -> int4")
                .withSession()
                .withJava(call -> call.getSession().getProcessId());
        registry.define("current_schema() -> name")
                .withSession()
                .withJava(call ->
                        call.getSession().getSearchPath().stream().findFirst().orElse(null));
        registry.define("current_schemas(bool) -> name[]")
                .withSession()
                .withJava(call -> Stream.concat(
                                call.getBoolean(0) ? Stream.of("pg_catalog") : Stream.empty(),
                                call.getSession().getSearchPath().stream())
                        .distinct()
                        .toList());
        registry.define("current_setting(text, bool?) -> text").withSession().withJava(call -> {
            String value = call.getSession().findSetting(call.getText(0));
            if (value == null && !Objects.equals(call.findValue(1), true)) {
                throw new WharfException(
                        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + call.getText(0) + "\"");
            }
            return value;
        });
        registry.define("pg_cancel_backend(int4) -> bool")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> call.getSession().cancelBackend(call.getInt(0), false));
        registry.define("pg_terminate_backend(int4) -> bool")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> call.getSession().cancelBackend(call.getInt(0), true));
        registry.define("pg_export_snapshot() -> text")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> call.getSession().exportSnapshot());
        registry.define("wharf_transaction_status(text) -> text")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> call.getSession().findTransactionStatus(call.getText(0)));
        registry.define("set_config(text, text, bool) -> text")
                .withVolatility(Volatility.VOLATILE)
                .withNullArguments()
                .withJava(call -> {
                    if (call.findValue(0) == null) {
                        throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
                    }
                    call.getSession()
                            .changeSetting(
                                    call.getText(0),
                                    (String) call.findValue(1),
                                    Objects.equals(call.findValue(2), true));
                    return call.getSession().findSetting(call.getText(0));
                });
    }

    /** DuckDB's {@code greatest} and {@code least} lose the sign of a {@code real} -0, but not that of a double. */
    private static String printExtremeArguments(CallSite site) {
        return site.getType(0).kind() == TypeKind.REAL ? "{*}, CAST(NULL AS DOUBLE)" : "{*}";
    }

    private static void defineExtreme(Registry registry, String name, int direction) {
        registry.define(name + "(anyelement...) -> anyelement")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withNullArguments()
                // DuckDB compares these intervals field by field, and jsonb as text.
                .withSqlRule(site -> Set.of(TypeKind.INTERVAL, TypeKind.JSONB)
                                .contains(Objects.requireNonNullElse(
                                                site.getType(0).elementType(), site.getType(0))
                                        .kind())
                        ? null
                        : name + "(" + printExtremeArguments(site) + ")")
                .withJava(call -> {
                    Object extreme = null;
                    for (int index = 0; index < call.size(); index++) {
                        Object value = call.findValue(index);
                        if (value != null
                                && (extreme == null
                                        || Integer.signum(JsonbOrder.compareValues(value, extreme, call.getType(0)))
                                                == direction)) {
                            extreme = value;
                        }
                    }
                    return extreme;
                });
    }

    private static long countNulls(Arguments call) {
        return IntStream.range(0, call.size())
                .filter(index -> call.findValue(index) == null)
                .count();
    }
}
