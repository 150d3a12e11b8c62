package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.TypeWidening;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Write;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ALTER COLUMN TYPE actions of one statement. Unless all of them widen, the statement rewrites the table. */
final class TypeChanges {
    private final BindContext context;
    private final TableDefinition table;
    private final Plan.TableScan scan;
    private final List<Expression> oldRow;

    /** By column id, the value after the statement as an expression over {@code oldRow}. */
    private final Map<Integer, Expression> newValues = new HashMap<>();

    private final Set<Integer> recomputedIds = new HashSet<>();
    private boolean requiresRewrite;

    TypeChanges(BindContext context, TableDefinition table) {
        this.context = context;
        this.table = table;
        this.scan = new Plan.TableScan(table, context.createSymbols(table.getColumnTypes()), null);
        this.oldRow = Field.referenceSymbols(scan.columns());
        for (int index = 0; index < oldRow.size(); index++) {
            newValues.put(table.columns().get(index).id(), oldRow.get(index));
        }
    }

    void changeType(TableBuilder builder, SchemaSyntax.SetType action) {
        if (table.isPartition()) {
            throw WharfException.createUnsupported("altering the columns of a partition")
                    .withHint("Alter the partitioned table.");
        }
        ColumnDefinition original = new TableBuilder(context, table).getColumn(action.columnName());
        ColumnDefinition column = builder.getColumn(action.columnName());
        if (column.id() != original.id() || !column.type().equals(original.type())) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of column \"" + column.name() + "\" twice");
        }
        if (!new GeneratedColumns(context, builder.build())
                .listDependents(column)
                .isEmpty()) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by a generated column");
        }
        ColumnDefinition declared = new UserTypes(context).resolveType(column, action.type());
        SqlType type = declared.type();
        Expression oldValue = oldRow.get(table.columns().indexOf(original));
        Expression value = action.using() == null ? oldValue : bindUsing(action.using());
        Expression converted = findConversion(value, type);
        if (converted == null) {
            throw action.using() == null
                    ? createCastError("", column, type)
                            .withHint("You might need to specify \"USING %s::%s\".".formatted(column.name(), type))
                    : createCastError("result of USING clause for ", column, type)
                            .withHint("You might need to add an explicit cast.");
        }
        newValues.put(column.id(), converted);
        boolean widens = isWideningOf(converted, oldValue);
        requiresRewrite |= !widens
                || mayViolateChecks(column, type)
                || UserTypes.hasUserType(declared)
                || column.type().getEnumId() != 0
                || column.generation() != null;
        builder.changeType(new ColumnDefinition(
                column.id(),
                column.name(),
                type,
                column.notNull(),
                convertDefault(column, type),
                widens ? widenMissingValue(column, type) : null,
                action.hasAsciiCollation(),
                column.notNullName(),
                declared.domainId(),
                column.generation()));
    }

    /** Makes the statement write all rows again, which tests them against a new CHECK constraint. */
    void requireRewrite() {
        requiresRewrite = true;
    }

    /** Makes the statement compute the generated {@code column} of each row again. */
    void recomputeColumn(ColumnDefinition column) {
        recomputedIds.add(column.id());
        requireRewrite();
    }

    /** Makes the statement evaluate {@code value} for the added {@code column} of each row. */
    void fillColumn(ColumnDefinition column, Expression value) {
        newValues.put(column.id(), value);
        requireRewrite();
    }

    /** Returns the insert of all rows of the table into {@code altered}, or null if the stored rows stay valid. */
    @Nullable
    Write findRewrite(TableDefinition altered) {
        if (!requiresRewrite) {
            return null;
        }
        context.getScannedTableIds().add(table.id());
        List<Expression> newRow = altered.columns().stream()
                .map(column -> newValues.getOrDefault(
                        column.id(), new Expression.Constant(column.type(), column.parseMissingValue())))
                .toList();
        Set<Integer> keptIds = altered.columns().stream()
                .filter(column -> !recomputedIds.contains(column.id())
                        && table.columns().stream().anyMatch(column::hasSameValues))
                .map(ColumnDefinition::id)
                .collect(Collectors.toSet());
        WriteTarget target = new WriteTarget(context, altered, null)
                .keepGeneratedValues(keptIds)
                .skipDomainChecks(index -> keepsDomainValues(altered.columns().get(index)));
        target.skipChecks(altered.checks().stream()
                .filter(check -> isUnaffected(check, altered))
                .toList());
        return InsertBinder.createInsert(context, target, List.of(), new BoundQuery(scan, List.of(), newRow));
    }

    private boolean keepsDomainValues(ColumnDefinition column) {
        return column.generation() == null
                && IntStream.range(0, oldRow.size())
                        .anyMatch(index -> table.columns().get(index).domainId() == column.domainId()
                                && oldRow.get(index).equals(newValues.get(column.id())));
    }

    /** Returns whether the stored rows have passed {@code check} with the values that they keep. It may be false by now, if it depends on the time. */
    private boolean isUnaffected(CheckConstraint check, TableDefinition altered) {
        return table.checks().contains(check)
                && check.columnIds().stream()
                        .allMatch(id -> altered.getColumnById(id).generation() == null
                                && table.columns().contains(altered.getColumnById(id))
                                && oldRow.get(table.columns().indexOf(altered.getColumnById(id)))
                                        .equals(newValues.get(id)));
    }

    private Expression bindUsing(ExpressionSyntax syntax) {
        Scope scope = Scope.EMPTY.createChild(new WriteTarget(context, table, null).nameRow(oldRow));
        Expression value = new ExpressionBinder(context, scope, Clause.of("transform expressions")).bind(syntax);
        Checks.rejectSubqueries(value, "transform expression");
        return value;
    }

    private @Nullable Expression findConversion(Expression value, SqlType type) {
        context.getTextForms().checkAssignment(value.type(), type);
        return context.getCoercions().findCoercion(value, type, CastContext.ASSIGNMENT);
    }

    /** A real has more digits as a double, in a cast to numeric or text and in arithmetic, so only a rewrite validates its checks. */
    private boolean mayViolateChecks(ColumnDefinition column, SqlType type) {
        return column.type().kind() == TypeKind.REAL
                && type.kind() == TypeKind.DOUBLE
                && table.checks().stream().anyMatch(check -> check.columnIds().contains(column.id()));
    }

    private static boolean isWideningOf(Expression value, Expression oldValue) {
        return value.equals(oldValue)
                || (value instanceof Expression.Cast cast
                        && TypeWidening.isWidening(cast.operand().type(), cast.type())
                        && isWideningOf(cast.operand(), oldValue));
    }

    /** The text of a real is not the text of the same value as a double. */
    private static @Nullable String widenMissingValue(ColumnDefinition column, SqlType type) {
        Object value = column.parseMissingValue();
        return value == null ? null : TextFormat.formatValue(value, type, ZoneOffset.UTC);
    }

    /** USING does not apply to the default. A quoted literal keeps the type as which it has been parsed. */
    private @Nullable String convertDefault(ColumnDefinition column, SqlType type) {
        String sql = column.defaultSql();
        if (sql == null || column.generation() != null || column.type().isSameType(type)) {
            return sql;
        }
        String typedSql = Parser.parseExpression(sql) instanceof ExpressionSyntax.UntypedLiteral literal
                        && literal.value() != null
                ? sql + "::" + ObjectReferences.formatType(getLiteralType(column.type()))
                : sql;
        Expression value = context.bindStoredText(
                () -> new ExpressionBinder(context, Scope.EMPTY, Clause.of("DEFAULT expressions"))
                        .bind(Parser.parseExpression(typedSql)));
        if (findConversion(value, type) == null) {
            throw createCastError("default for ", column, type);
        }
        return typedSql;
    }

    /** Only the input of an interval applies modifiers. A {@code char(n)} keeps its length, as {@code char} means {@code char(1)}. */
    private static SqlType getLiteralType(SqlType columnType) {
        TypeKind kind =
                Objects.requireNonNullElse(columnType.elementType(), columnType).kind();
        return kind == TypeKind.CHAR || kind == TypeKind.INTERVAL ? columnType : Coercions.removeModifiers(columnType);
    }

    private static WharfException createCastError(String subjectPrefix, ColumnDefinition column, SqlType type) {
        return new WharfException(
                SqlState.DATATYPE_MISMATCH,
                "%scolumn \"%s\" cannot be cast automatically to type %s"
                        .formatted(subjectPrefix, column.name(), Coercions.removeModifiers(type)));
    }
}
