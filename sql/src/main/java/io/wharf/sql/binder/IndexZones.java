package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.ZoneOverrides;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.parser.LiteralReplacement;
import io.wharf.sql.plan.ConstantChecker;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The zone arguments in the expressions of an index. Entries are computed in UTC, where an abbreviation has its default meaning,
 * whereas a session's zone can give it another.
 */
public final class IndexZones {
    private IndexZones() {}

    /** Returns the test of whether a session's zone evaluates the expressions of {@code index} as its entries were computed. */
    public static Predicate<ZoneId> createMatchTest(BoundIndex index) {
        List<Optional<String>> names =
                listZones(index).stream().map(IndexZones::findName).toList();
        return names.isEmpty()
                ? _ -> true
                : sessionZone -> names.stream()
                        .allMatch(name -> name.isPresent()
                                ? ZoneOverrides.hasDefaultHistory(name.get(), sessionZone)
                                : ZoneOverrides.hasOnlyDefaultHistories(sessionZone));
    }

    /** Returns {@code sql}, the text of {@code expression}, with an offset for each constant abbreviation that {@code sessionZone} overrides. */
    static String pinText(String sql, Expression expression, ZoneId sessionZone) {
        Map<String, String> replacements = new HashMap<>();
        for (Expression zone : listZones(List.of(expression))) {
            findName(zone)
                    .ifPresent(name -> ZoneOverrides.findFixedOverride(name, sessionZone)
                            .ifPresent(override -> replacements.put(name, override)));
        }
        return replacements.isEmpty() ? sql : LiteralReplacement.replaceValues(sql, replacements);
    }

    /** As {@link #pinText}, for a bound expression. */
    static Expression pinExpression(Expression expression, ZoneId sessionZone) {
        return Expressions.rewrite(expression, node -> {
            Expression zone = findZone(node);
            if (zone == null) {
                return node;
            }
            String pinnedName = findName(zone)
                    .map(name ->
                            ZoneOverrides.findFixedOverride(name, sessionZone).orElse(name))
                    .orElse(null);
            return pinnedName == null
                    ? node
                    : Expressions.mapOperands(
                            node,
                            operand ->
                                    operand.equals(zone) ? new Expression.Constant(zone.type(), pinnedName) : operand);
        });
    }

    /** Throws 42P17 unless {@code stored}, a new unique index, means in every session what {@code written} means in {@code sessionZone}. */
    static void requirePinned(List<Expression> written, BoundIndex stored, ZoneId sessionZone) {
        List<Expression> storedExpressions = listExpressions(stored).stream()
                .map(expression -> pinExpression(expression, sessionZone))
                .toList();
        if (listZones(stored).stream().anyMatch(zone -> isOverriddenConstant(zone, sessionZone))
                || !written.stream()
                        .allMatch(expression -> storedExpressions.contains(pinExpression(expression, sessionZone)))) {
            throw new WharfException(
                            SqlState.INVALID_OBJECT_DEFINITION,
                            "a time zone abbreviation in a unique index depends on the setting TimeZone")
                    .withHint("Use an IANA name such as Europe/Paris.");
        }
    }

    static boolean hasOverriddenConstant(List<Expression> expressions, ZoneId sessionZone) {
        return listZones(expressions).stream().anyMatch(zone -> isOverriddenConstant(zone, sessionZone));
    }

    /** Returns conditions that are true, or raise 55000 if a unique index would give an abbreviation for {@code row} another meaning than the session does. */
    static List<Expression> listRowTests(BindContext context, TableDefinition table, List<Expression> row) {
        ZoneId sessionZone = context.getEnvironment().timeZone();
        List<Expression> tests = new ArrayList<>();
        for (IndexDefinition index : table.indexes()) {
            if (!index.isUnique()
                    || (index.predicateSql() == null
                            && index.keys().stream().allMatch(key -> key.expressionSql() == null))
                    || !ZoneOverrides.hasOverride(sessionZone)) {
                continue;
            }
            for (Expression zone : listZones(BoundIndex.bindIndex(context, table, index, row))) {
                if (findName(zone).isEmpty() || isOverriddenConstant(zone, sessionZone)) {
                    tests.add(new Expression.Call(
                            FunctionCatalog.resolveScalar("wharf_check_zone", List.of(SqlType.TEXT, SqlType.TEXT)),
                            List.of(zone, new Expression.Constant(SqlType.TEXT, index.name()))));
                }
            }
        }
        return tests;
    }

    private static boolean isOverriddenConstant(Expression zone, ZoneId sessionZone) {
        return findName(zone)
                .filter(name -> ZoneOverrides.isOverridden(name, sessionZone))
                .isPresent();
    }

    private static List<Expression> listExpressions(BoundIndex index) {
        List<Expression> expressions = new ArrayList<>(index.keys());
        expressions.add(index.predicate());
        return expressions;
    }

    private static List<Expression> listZones(BoundIndex index) {
        return listZones(listExpressions(index));
    }

    private static List<Expression> listZones(List<Expression> expressions) {
        List<Expression> zones = new ArrayList<>();
        expressions.forEach(expression -> Expressions.forEachNode(
                expression, node -> Optional.ofNullable(findZone(node)).ifPresent(zones::add)));
        return zones;
    }

    /** Returns the argument of {@code node} that names a zone, or null if it has none. */
    private static @Nullable Expression findZone(Expression node) {
        if (!(node instanceof Expression.Call(var function, List<Expression> arguments))) {
            return null;
        }
        Expression zone = switch (function.name()) {
            case "timezone" -> arguments.getFirst();
            case "date_trunc" -> arguments.size() == 3 ? arguments.getLast() : null;
            case "make_timestamptz" -> arguments.size() == 7 ? arguments.getLast() : null;
            default -> null;
        };
        return zone != null && zone.type().getVectorKind() == VectorKind.BYTES ? zone : null;
    }

    private static Optional<String> findName(Expression zone) {
        return Optional.ofNullable(ConstantChecker.findConstant(zone))
                .map(Expression.Constant::value)
                .map(String.class::cast);
    }
}
