package io.wharf.sql.binder;

import com.google.common.collect.Streams;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.Privilege;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.binder.WriteBinder.Operation;
import io.wharf.sql.binder.WriteTarget.RowChange;
import io.wharf.sql.command.Write;
import io.wharf.sql.command.WriteKeys;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds INSERT. ON CONFLICT is a left join of the proposed rows to the table on the keys of its arbiter. */
final class InsertBinder {
    /** Reading and storing one column of an upsert costs about as much as a CASE for this many NOT NULL columns. */
    private static final int MAX_NULL_TESTS_PER_INHERITED_COLUMN = 16;

    private final BindContext context;
    private final WriteTarget target;
    private final TableDefinition table;
    private final Scope outer;
    private DomainTests proposedRowTests = DomainTests.ALL;

    InsertBinder(BindContext context, WriteTarget target, Scope outer) {
        this.context = context;
        this.target = target;
        this.table = target.getTable();
        this.outer = outer;
    }

    /** Returns the plain insert of {@code rows} into the columns {@code columnNames} of {@code table}. */
    static Write createInsert(
            BindContext context, TableDefinition table, List<Identifier> columnNames, BoundQuery rows) {
        return createInsert(context, new WriteTarget(context, table, null), columnNames, rows);
    }

    static Write createInsert(BindContext context, WriteTarget target, List<Identifier> columnNames, BoundQuery rows) {
        InsertBinder binder = new InsertBinder(context, target, Scope.EMPTY);
        target.setNewRowTest(row -> target.getPolicies().testNewRow(List.of(Privilege.INSERT), row));
        return WriteBinder.createWrite(
                context, target, binder.insertRows(binder.completeRows(columnNames, rows), List.of()), plan -> plan);
    }

    Operation bindInsert(WriteSyntax.Insert insert, List<QuerySyntax.SelectItem> returning) {
        return bindOperation(insert, bindRows(insert), returning);
    }

    /** Binds the {@code insert} of a {@link io.wharf.sql.ast.StatementSyntax.WriteTemplate}. */
    Operation bindTemplate(WriteSyntax.Insert insert, List<QuerySyntax.SelectItem> returning) {
        List<ExpressionSyntax> row = ((QuerySyntax.ValuesList)
                        Objects.requireNonNull(insert.source()).body())
                .rows()
                .getFirst();
        List<Integer> indexes = target.resolveInsertColumns(insert.columnNames(), row.size());
        ExpressionBinder binder = new ExpressionBinder(context, outer, Clause.of("VALUES"));
        List<Symbol> symbols = new ArrayList<>();
        List<Expression> outputs = target.completeRow(indexes, position -> {
            int index = indexes.get(position);
            boolean mixesDefaults = row.get(position) instanceof ExpressionSyntax.FunctionCall call
                    && call.arguments().stream().anyMatch(ExpressionSyntax.Default.class::isInstance);
            if (!mixesDefaults && !(row.get(position) instanceof ExpressionSyntax.ParameterReference)) {
                return target.bindValues(List.of(index), List.of(row.get(position)), insert.overridesIdentity(), binder)
                        .getFirst();
            }
            target.checkAssignable(index, insert.overridesIdentity());
            context.getListedColumns().add(table.columns().get(index));
            symbols.addAll(
                    context.createSymbols(List.of(table.columns().get(index).type())));
            Expression value = new Expression.Column(symbols.getLast());
            if (!mixesDefaults) {
                return value;
            }
            symbols.addAll(context.createSymbols(List.of(SqlType.BOOLEAN)));
            return WriteTarget.selectValue(
                    List.of(new Expression.When(new Expression.Column(symbols.getLast()), target.bindDefault(index))),
                    value);
        });
        Plan input = new Plan.InputRelation(Plan.InputRelation.LISTED_ROWS_NAME, List.copyOf(symbols));
        return bindOperation(insert, new BoundQuery(input, List.of(), outputs), returning);
    }

    private Operation bindOperation(
            WriteSyntax.Insert insert, BoundQuery rows, List<QuerySyntax.SelectItem> returning) {
        target.setNewRowTest(row -> testNewRow(Privilege.INSERT, row));
        target.setDomainTests(proposedRowTests);
        WriteSyntax.OnConflict onConflict = insert.onConflict();
        List<IndexDefinition> arbiters =
                onConflict == null ? List.of() : new ConflictTargets(context, target).resolveArbiters(onConflict);
        if (onConflict == null || arbiters.isEmpty()) {
            return insertRows(rows, returning);
        } else if (!onConflict.assignments().isEmpty()
                || arbiters.getLast().kind() == IndexDefinition.Kind.PRIMARY_KEY) {
            return upsertRows(
                    new GeneratedColumns(context, table)
                            .computeValues(rows, _ -> Expressions.TRUE)
                            .toPlan(context),
                    onConflict,
                    arbiters.getFirst(),
                    returning);
        }
        // The table writer searches the arbiters, which is a read of the table.
        context.getScannedTableIds().add(table.id());
        return new Operation(
                Write.Kind.INSERT,
                Write.RepeatPolicy.SKIP_REPEATED_KEY,
                insertRows(rows, returning).query(),
                null,
                false,
                arbiters.stream().map(IndexDefinition::name).toList());
    }

    private Expression testNewRow(Privilege command, List<Expression> row) {
        return target.getPolicies().testNewRow(target.listPolicyCommands(command), row);
    }

    /** Applies row security to each proposed row, and to each existing row with which one conflicts if the statement {@code updates}. */
    private Plan testConflicts(
            Plan join, Expression isNew, List<Expression> proposedRow, List<Expression> oldRow, boolean updates) {
        Expression oldRowTest = updates
                ? target.getPolicies().testExistingRow(target.listPolicyCommands(Privilege.UPDATE), oldRow)
                : Expressions.TRUE;
        List<Expression.When> insertion = List.of(new Expression.When(isNew, Expressions.TRUE));
        return TablePolicies.addTest(
                join,
                WriteTarget.selectValue(
                        List.of(new Expression.When(
                                testNewRow(Privilege.INSERT, proposedRow),
                                WriteTarget.selectValue(insertion, oldRowTest))),
                        Expressions.FALSE));
    }

    /** Returns the proposed rows, with exactly the table's columns. */
    private BoundQuery bindRows(WriteSyntax.Insert insert) {
        QuerySyntax source = insert.source();
        if (source == null) {
            return bindValues(insert, List.of(List.of()));
        }
        if (source.isBare() && source.body() instanceof QuerySyntax.ValuesList values) {
            return bindValues(insert, values.rows());
        }
        return assignRows(insert, QueryBinder.bindQuery(context, source, outer));
    }

    private BoundQuery assignRows(WriteSyntax.Insert insert, BoundQuery query) {
        List<Integer> indexes = target.resolveInsertColumns(
                insert.columnNames(), query.outputs().size());
        indexes.forEach(index -> target.checkAssignable(index, insert.overridesIdentity()));
        proposedRowTests = target.selectInsertTests(indexes, query.domainIds());
        return completeRows(insert.columnNames(), query);
    }

    private BoundQuery bindValues(WriteSyntax.Insert insert, List<List<ExpressionSyntax>> syntaxRows) {
        ExpressionBinder binder = new ExpressionBinder(context, outer, Clause.of("VALUES"));
        List<Integer> indexes = target.resolveInsertColumns(
                insert.columnNames(), syntaxRows.getFirst().size());
        List<List<Expression>> rows = new ArrayList<>(syntaxRows.size());
        for (List<ExpressionSyntax> row : syntaxRows) {
            QueryBinder.checkRowLength(context, row, indexes.size());
            rows.add(target.bindValues(indexes, row, insert.overridesIdentity(), binder));
        }
        List<Long> domainIds = new ArrayList<>();
        for (int position = 0; position < indexes.size(); position++) {
            domainIds.add(convertToDomain(table.columns().get(indexes.get(position)), position, syntaxRows, rows));
        }
        proposedRowTests = target.selectInsertTests(indexes, domainIds);
        if (rows.size() == 1) {
            List<Expression> row = target.completeRow(indexes, rows.getFirst()::get);
            return BoundQuery.of(
                    new Plan.Values(context.createSymbols(table.getColumnTypes()), List.of(row)), List.of());
        }
        // One projection adds the omitted columns, so that the plan does not grow with their count times the row count.
        List<SqlType> types = indexes.stream().map(table.getColumnTypes()::get).toList();
        return completeRows(
                insert.columnNames(), BoundQuery.of(new Plan.Values(context.createSymbols(types), rows), List.of()));
    }

    /**
     * If one of the values at {@code position} has the domain of {@code column}, replaces each other one in {@code rows} by its cast to that
     * domain, and returns the domain's id. Otherwise returns 0.
     */
    private long convertToDomain(
            ColumnDefinition column,
            int position,
            List<List<ExpressionSyntax>> syntaxRows,
            List<List<Expression>> rows) {
        Predicate<List<ExpressionSyntax>> hasDomain =
                row -> context.getDomains().getDomainId(row.get(position)) == column.domainId();
        if (column.domainId() == 0 || syntaxRows.stream().noneMatch(hasDomain)) {
            return 0;
        }
        for (int index = 0; index < rows.size(); index++) {
            if (!hasDomain.test(syntaxRows.get(index))) {
                List<Expression> row = new ArrayList<>(rows.get(index));
                row.set(position, new UserTypes(context).checkDomain(row.get(position), column));
                rows.set(index, row);
            }
        }
        return column.domainId();
    }

    private BoundQuery completeRows(List<Identifier> columnNames, BoundQuery query) {
        List<Integer> indexes =
                target.resolveInsertColumns(columnNames, query.outputs().size());
        return new BoundQuery(query.input(), List.of(), target.completeRow(indexes, position -> {
            Expression value = query.outputs().get(position);
            return context.getCoercions()
                    .coerceToColumn(value, table.columns().get(indexes.get(position)), context.findOffset(value));
        }));
    }

    private Operation insertRows(BoundQuery rows, List<QuerySyntax.SelectItem> returning) {
        RowChange change = new RowChange(
                rows.input(),
                Coercions.createNull(SqlType.BIGINT),
                Expressions.TRUE,
                target.createNullRow(),
                rows.outputs());
        return new Operation(
                Write.Kind.INSERT,
                Write.RepeatPolicy.FAIL,
                target.projectChange(change, returning, outer, namespace -> namespace, null),
                new WriteKeys(rows.outputs(), List.of(), true, false),
                false);
    }

    /** Joins each proposed row of {@code source} to the row of {@code scan} with which it conflicts in {@code arbiter}. */
    private Plan joinConflicts(Plan source, Plan.TableScan scan, IndexDefinition arbiter, boolean dependsOnOrder) {
        BoundIndex proposed = BoundIndex.bindIndex(context, table, arbiter, Field.referenceSymbols(source.outputs()));
        BoundIndex existing = BoundIndex.bindIndex(context, table, arbiter, Field.referenceSymbols(scan.columns()));
        boolean isPartial = arbiter.predicateSql() != null;
        List<Expression> conditions =
                new ArrayList<>(isPartial && arbiter.nullsNotDistinct() ? List.of(proposed.predicate()) : List.of());
        for (int index = 0; index < proposed.keys().size(); index++) {
            Expression proposedKey = proposed.keys().get(index);
            conditions.add(new Expression.Comparison(
                    arbiter.nullsNotDistinct() ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL,
                    isPartial ? selectOrNull(proposed.predicate(), proposedKey) : proposedKey,
                    existing.keys().get(index)));
        }
        return new Plan.Join(
                Plan.JoinKind.LEFT,
                source,
                SelectBinder.createFilter(scan, existing.predicate()),
                Expressions.combineConjuncts(conditions),
                false,
                dependsOnOrder);
    }

    private Operation upsertRows(
            Plan source,
            WriteSyntax.OnConflict onConflict,
            IndexDefinition arbiter,
            List<QuerySyntax.SelectItem> returning) {
        Plan.TableScan scan = context.createScan(table, true);
        List<Expression> proposedRow = Field.referenceSymbols(source.outputs());
        List<Expression> oldRow = Field.referenceSymbols(scan.columns());
        boolean isByPrimaryKey = arbiter.kind() == IndexDefinition.Kind.PRIMARY_KEY;
        List<Integer> joinedKey = isByPrimaryKey ? table.primaryKey() : List.of();
        boolean updates = !onConflict.assignments().isEmpty();
        List<Expression> assignedRow = oldRow;
        Expression where = Expressions.TRUE;
        if (updates) {
            context.getRelations().recordScan(table);
            Scope scope =
                    outer.createChild(target.nameRow(oldRow).concatenate(target.nameRow("excluded", proposedRow)));
            assignedRow = target.bindUpdatedRow(
                    onConflict.assignments(), oldRow, new ExpressionBinder(context, scope, Clause.of("UPDATE")));
            target.recordUpdates(oldRow, List.of(assignedRow));
            where = new ExpressionBinder(context, scope, Clause.of("WHERE")).bindCondition(onConflict.where(), "WHERE");
        }
        VacatedKeys vacatedKeys = new VacatedKeys(context, table, arbiter);
        boolean mayVacateKeys =
                vacatedKeys.mayChangeKey(oldRow, proposedRow, assignedRow) && !Plans.hasAtMostOneRow(source);
        // An unconditional DO UPDATE that keeps the key fails on a repeated key in any order.
        boolean dependsOnOrder = !updates || onConflict.where() != null || mayVacateKeys;
        Expression isUnmatched = new Expression.IsNull(WriteTarget.getAddress(scan));
        VacatedKeys.Conflicts joined = new VacatedKeys.Conflicts(
                testConflicts(
                        joinConflicts(source, scan, arbiter, dependsOnOrder),
                        isUnmatched,
                        proposedRow,
                        oldRow,
                        updates),
                isUnmatched,
                WriteTarget.getAddress(scan),
                oldRow,
                assignedRow,
                where);
        VacatedKeys.Conflicts conflicts = mayVacateKeys ? vacatedKeys.removeVacatedConflicts(joined) : joined;
        Plan join = conflicts.rows();
        Expression isNew = conflicts.isNew();
        target.setNewRowTest(row -> updates
                ? WriteTarget.selectValue(
                        List.of(new Expression.When(isNew, Expressions.TRUE)), testNewRow(Privilege.UPDATE, row))
                : Expressions.TRUE);
        // PostgreSQL checks a proposed row even if it conflicts. The test is true unless it raises an error.
        Expression failsCheck = new Expression.Not(Checks.createTest(context, table, proposedRow, proposedRowTests));
        // PostgreSQL checks NOT NULL before it looks for a conflict, so a NULL in such a column always reaches the
        // writer.
        Map<Integer, Expression> violations = new LinkedHashMap<>();
        IntStream.range(0, oldRow.size())
                .filter(index -> table.columns().get(index).notNull() && !joinedKey.contains(index))
                .forEach(index -> violations.put(index, new Expression.IsNull(proposedRow.get(index))));
        // PostgreSQL also computes each value of a conflicting row. These tests are false unless they raise an error.
        List<Expression> errorTests = new ArrayList<>();
        for (int index = 0; index < oldRow.size(); index++) {
            if (!joinedKey.contains(index)
                    && mayBeComputed(source, source.outputs().get(index))) {
                errorTests.add(new Expression.Comparison(
                        ComparisonOperator.GREATER, new Expression.IsNull(proposedRow.get(index)), Expressions.TRUE));
            }
        }
        if (target.isPartition()) {
            errorTests.add(new Expression.Not(target.testPartition(proposedRow)));
        }
        if (Checks.hasTests(table)) {
            errorTests.add(failsCheck);
        }
        if (target.getPolicies().isRestricted() && onConflict.assignments().isEmpty()) {
            // A leakproof filter would remove the conflicting rows before the barrier tests them.
            errorTests.add(new Expression.Not(testNewRow(Privilege.INSERT, proposedRow)));
        }
        List<Expression> mustInsert = Streams.concat(
                        Stream.of(isNew), errorTests.stream(), violations.values().stream())
                .toList();
        WriteKeys keys = new WriteKeys(
                KeyAnalysis.selectPrimaryKey(table, proposedRow),
                KeyAnalysis.selectPrimaryKey(table, oldRow),
                true,
                dependsOnOrder);
        if (onConflict.assignments().isEmpty()) {
            RowChange change = new RowChange(
                    new Plan.Filter(join, Comparisons.combineAlternatives(mustInsert)),
                    Coercions.createNull(SqlType.BIGINT),
                    Expressions.TRUE,
                    oldRow,
                    proposedRow);
            return new Operation(
                    Write.Kind.INSERT,
                    Write.RepeatPolicy.SKIP_REPEATED_KEY,
                    target.projectChange(change, returning, outer, namespace -> namespace, null),
                    keys,
                    true);
        }
        DomainTests updatedRowTests = target.selectUpdateTests(onConflict.assignments());
        target.setDomainTests((index, value) -> WriteTarget.selectValue(
                List.of(new Expression.When(isNew, proposedRowTests.createCondition(index, value))),
                updatedRowTests.createCondition(index, value)));
        List<Expression> updatedRow = conflicts.updatedRow();
        boolean keepsKey = isByPrimaryKey && KeyAnalysis.keepsPrimaryKey(table, oldRow, updatedRow, keys);
        Plan rows = join;
        Expression writesRow = Expressions.TRUE;
        List<Expression.When> decisions = new ArrayList<>();
        decisions.add(new Expression.When(Comparisons.combineAlternatives(mustInsert), Expressions.TRUE));
        if (!errorTests.isEmpty()) {
            decisions.add(new Expression.When(Comparisons.combineAlternatives(errorTests), Expressions.FALSE));
        }
        if (onConflict.where() == null) {
            rows = SelectBinder.createFilter(rows, WriteTarget.selectValue(decisions, Expressions.TRUE));
        } else {
            // A row that fails WHERE reaches the writer too, because it is an error if an earlier one updated its
            // target.
            decisions.add(new Expression.When(conflicts.condition(), Expressions.TRUE));
            Projection projection = Projection.extendInput(context, rows);
            writesRow = new Expression.Column(projection.add(WriteTarget.selectValue(decisions, Expressions.FALSE)));
            rows = projection.build();
        }
        List<Expression> newRow = new ArrayList<>();
        for (int index = 0; index < oldRow.size(); index++) {
            Expression proposedValue = proposedRow.get(index);
            newRow.add(
                    isByPrimaryKey
                                    && target.isExactKeyColumn(index)
                                    && updatedRow.get(index).equals(oldRow.get(index))
                            ? proposedValue
                            : WriteTarget.selectValue(
                                    Stream.of(isNew, violations.get(index))
                                            .filter(Objects::nonNull)
                                            .map(test -> new Expression.When(test, proposedValue))
                                            .toList(),
                                    guardValue(writesRow, updatedRow.get(index))));
        }
        // A generated value that is computed from the updated row would replace the proposed NULL.
        violations.forEach((index, violation) -> {
            if (table.columns().get(index).generation() != null) {
                target.skipGeneration(violation);
            }
        });
        Expression address = conflicts.address();
        if (keepsKey || KeyAnalysis.selectPrimaryKey(table, updatedRow).equals(keys.targetKeys())) {
            // In a partial row, a NULL stands for the old value. So a row that violates NOT NULL reaches the writer as
            // a new one.
            List<Integer> testedIndexes = violations.keySet().stream()
                    .filter(index -> InheritedValues.removeOldValue(updatedRow.get(index), oldRow.get(index))
                                    .isPresent()
                            && !InheritedValues.isNonNullConstant(
                                    source, source.outputs().get(index)))
                    .toList();
            Projection projection = Projection.extendInput(context, rows);
            // A generated value is computed again from the updated row, so its NULL would not reach the writer.
            boolean inheritsTestedColumns = !testedIndexes.isEmpty()
                    && violations.size() <= MAX_NULL_TESTS_PER_INHERITED_COLUMN * testedIndexes.size()
                    && violations.keySet().stream()
                            .allMatch(index -> table.columns().get(index).generation() == null);
            Expression isRejected = inheritsTestedColumns
                    ? new Expression.Column(
                            projection.add(Comparisons.combineAlternatives(List.copyOf(violations.values()))))
                    : null;
            Expression isWritten = writesRow;
            target.inheritColumns(index -> InheritedValues.removeOldValue(updatedRow.get(index), oldRow.get(index))
                    .filter(_ -> inheritsTestedColumns || !testedIndexes.contains(index))
                    .map(value -> WriteTarget.selectValue(
                            Stream.of(isNew, violations.containsKey(index) ? isRejected : null)
                                    .filter(Objects::nonNull)
                                    .map(test -> new Expression.When(test, proposedRow.get(index)))
                                    .toList(),
                            guardValue(isWritten, value))));
            if (isRejected != null && !target.listInheritedColumnIndexes().isEmpty()) {
                rows = projection.build();
                address = WriteTarget.selectValue(
                        List.of(new Expression.When(isRejected, Coercions.createNull(SqlType.BIGINT))), address);
            }
        }
        RowChange change = new RowChange(rows, address, writesRow, conflicts.oldRow(), newRow);
        return new Operation(
                Write.Kind.INSERT,
                Write.RepeatPolicy.FAIL_AS_CARDINALITY_VIOLATION,
                guardReturning(writesRow, target.projectChange(change, returning, outer, namespace -> namespace, null)),
                keepsKey ? keys : null,
                keepsKey,
                isByPrimaryKey ? List.of() : List.of(arbiter.name()));
    }

    /** Returns whether a projection in {@code plan} may compute its {@code output}, which an executor skips for a row that it does not need. */
    private static boolean mayBeComputed(Plan plan, Symbol output) {
        return switch (plan) {
            case Plan.Project project ->
                switch (project.assignments()
                        .get(project.outputs().indexOf(output))
                        .expression()) {
                    case Expression.Column(Symbol symbol) ->
                        !project.input().outputs().contains(symbol) || mayBeComputed(project.input(), symbol);
                    case Expression.Constant _, Expression.Parameter _ -> false;
                    default -> true;
                };
            case Plan.SetOperation _, Plan.CommonTableScan _ -> true;
            default ->
                Plans.getInputs(plan).stream()
                        .anyMatch(input -> input.outputs().contains(output) && mayBeComputed(input, output));
        };
    }

    private static BoundQuery guardReturning(Expression writesRow, BoundQuery changes) {
        List<Expression> outputs = new ArrayList<>(changes.outputs());
        outputs.subList(outputs.size() - changes.names().size(), outputs.size())
                .replaceAll(value -> guardValue(writesRow, value));
        return new BoundQuery(changes.input(), changes.names(), outputs);
    }

    /** Returns an expression that equals {@code value} where {@code writesRow} holds, and cannot fail on other rows. */
    static Expression guardValue(Expression writesRow, Expression value) {
        if (writesRow.equals(Expressions.TRUE)
                || value instanceof Expression.Column
                || value instanceof Expression.Constant
                || value instanceof Expression.Parameter) {
            return value;
        }
        // DuckDB evaluates a subquery even in a branch that is not taken, so its outer references are NULL there.
        Map<Symbol, Expression> references = new HashMap<>();
        if (Expressions.anyMatch(value, node -> Expressions.getSubquery(node) != null)) {
            Expressions.getReferencedSymbols(value)
                    .forEach(symbol -> references.put(symbol, selectOrNull(writesRow, new Expression.Column(symbol))));
        }
        return selectOrNull(writesRow, Expressions.replaceColumns(value, references));
    }

    private static Expression selectOrNull(Expression condition, Expression value) {
        return WriteTarget.selectValue(
                List.of(new Expression.When(condition, value)), Coercions.createNull(value.type()));
    }
}
