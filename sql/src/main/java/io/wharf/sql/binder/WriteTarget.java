package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Identity;
import io.wharf.data.IndexDefinition;
import io.wharf.data.Privilege;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.VectorKind;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The table that a statement writes: binds the values of its columns and builds the outputs of a {@link Write}. */
final class WriteTarget {
    /**
     * The change that each row of {@code input} makes.
     *
     * @param oldRow the replaced row; NULLs where there is none
     * @param newRow the inserted row; where none is inserted, the values that RETURNING shows
     */
    record RowChange(
            Plan input,
            Expression deletedAddress,
            Expression insertsRow,
            List<Expression> oldRow,
            List<Expression> newRow) {}

    private final BindContext context;
    private final TableDefinition table;

    /** The same, or the partition of it that the statement names. */
    private final TableDefinition namedTable;

    private final TableSyntax.@Nullable Alias alias;
    private final Map<Integer, ExpressionSyntax> parsedDefaults = new HashMap<>();
    private Map<Integer, Expression> inheritedValues = Map.of();
    private final List<Expression.When> generationExemptions = new ArrayList<>();
    private final BitSet assignedIndexes = new BitSet();
    private Set<Integer> keptColumnIds = Set.of();
    private boolean keepsUniqueKeys;
    private List<CheckConstraint> skippedChecks = List.of();
    private IntPredicate skipsDomainCheck = _ -> false;
    private @Nullable DomainTests domainTests;

    private final List<Expression> namedValues = new ArrayList<>();
    private TablePolicies policies;
    private boolean isKnownUnread;
    private Function<List<Expression>, Expression> newRowTest = _ -> Expressions.TRUE;

    /** Row security applies only after {@link #applyRowSecurity}, and so not to the writes that DDL and constraints cause. */
    WriteTarget(BindContext context, TableDefinition table, TableSyntax.@Nullable Alias alias) {
        this.policies = TablePolicies.createExempt(context, table);
        this.context = context;
        this.table = context.getEnvironment().catalog().getStorageTable(table);
        this.namedTable = table;
        this.alias = alias;
    }

    TableDefinition getTable() {
        return table;
    }

    /** As {@link #applyRowSecurity(QualifiedName)}, for a statement that reads no column. */
    WriteTarget applyRowSecurity() {
        return applyRowSecurity(new QualifiedName(List.of(table.name()), BindContext.NO_OFFSET));
    }

    /** Makes this the target of a user's statement, which has it as {@code name}, and returns it. */
    WriteTarget applyRowSecurity(QualifiedName name) {
        isKnownUnread = context.getUnreadTargetOffsets().contains(name.offset());
        policies = new TablePolicies(context, table);
        if (namedTable.isPartition()) {
            policies.addPartition(namedTable);
        }
        return this;
    }

    /** Exempts the new rows from {@code checks}. */
    void skipChecks(List<CheckConstraint> checks) {
        skippedChecks = checks;
    }

    /** Exempts the columns at the indexes that {@code hasDomainValues} accepts, whose values have their domain as their type already. */
    WriteTarget skipDomainChecks(IntPredicate hasDomainValues) {
        skipsDomainCheck = hasDomainValues;
        return this;
    }

    /** Without this call, each inserted or changed value is tested. A generated value always is. */
    void setDomainTests(DomainTests tests) {
        domainTests = tests;
    }

    /** Returns the tests of an inserted row whose values for the columns {@code indexes} have the {@link DerivedDomains} {@code domainIds}. */
    DomainTests selectInsertTests(List<Integer> indexes, List<Long> domainIds) {
        return selectDomainTests(indexes, domainIds, Expressions.TRUE);
    }

    /** Returns the tests of a row that is updated by {@code assignments}, which must have been bound. */
    DomainTests selectUpdateTests(List<WriteSyntax.SetClause> assignments) {
        return selectDomainTests(
                assignments.stream()
                        .map(assignment -> resolveColumn(assignment.column()))
                        .toList(),
                assignments.stream()
                        .map(assignment -> context.getDomains().getDomainId(assignment.value()))
                        .toList(),
                Expressions.FALSE);
    }

    /** As in PostgreSQL, a NULL that has the column's domain as its type is not tested. One of a past version may precede the domain's constraints. */
    private DomainTests selectDomainTests(List<Integer> indexes, List<Long> domainIds, Expression testsOtherColumns) {
        return (columnIndex, value) -> {
            int position = indexes.indexOf(columnIndex);
            if (position < 0) {
                return testsOtherColumns;
            }
            return position < domainIds.size()
                            && domainIds.get(position)
                                    == table.columns().get(columnIndex).domainId()
                            && context.getPastTables().listTables().isEmpty()
                    ? new Expression.Not(new Expression.IsNull(context.repeatExpression(value)))
                    : Expressions.TRUE;
        };
    }

    TablePolicies getPolicies() {
        return policies;
    }

    /** Returns the commands whose policies apply to a row that {@code command} changes. */
    List<Privilege> listPolicyCommands(Privilege command) {
        return isKnownUnread ? List.of(command) : List.of(command, Privilege.SELECT);
    }

    /** Sets the row security of new rows. {@code test} returns an expression that is true unless it raises an error. */
    void setNewRowTest(Function<List<Expression>, Expression> test) {
        newRowTest = test;
    }

    /** Returns whether the statement's text has referred to a column of this target. */
    boolean isRead() {
        return namedValues.stream().anyMatch(context.getColumnUses()::isReferenced);
    }

    static Expression getAddress(Plan.TableScan scan) {
        return new Expression.Column(Objects.requireNonNull(scan.rowAddress()));
    }

    List<Expression> createNullRow() {
        return table.getColumnTypes().stream().map(Coercions::createNull).toList();
    }

    /** Returns the namespace in which the target's name stands for {@code row}. */
    Namespace nameRow(List<Expression> row) {
        List<Field> fields = createFields(row);
        return alias != null
                ? Namespace.of(alias.name(), fields)
                : Namespace.of(new Namespace.Relation(
                        namedTable.name(),
                        namedTable.schemaName(),
                        fields,
                        List.of(),
                        false,
                        null,
                        null,
                        context.findDatabaseName()));
    }

    Namespace nameRow(String relationName, List<Expression> row) {
        return Namespace.of(relationName, createFields(row));
    }

    private List<Field> createFields(List<Expression> row) {
        namedValues.addAll(row);
        context.getRelations().recordColumns(table, row);
        return context.createFields(table, row);
    }

    /** Returns the indexes of {@code columnNames}, or of all columns if it is empty. */
    List<Integer> resolveColumns(List<Identifier> columnNames) {
        if (columnNames.isEmpty()) {
            return IntStream.range(0, table.columns().size()).boxed().toList();
        }
        List<Integer> indexes = new ArrayList<>();
        for (Identifier name : columnNames) {
            int index = resolveColumn(name);
            if (indexes.contains(index)) {
                throw context.createError(
                        SqlState.DUPLICATE_COLUMN,
                        "column \"" + name.name() + "\" specified more than once",
                        name.offset());
            }
            indexes.add(index);
        }
        return indexes;
    }

    int resolveColumn(Identifier name) {
        for (int index = 0; index < table.columns().size(); index++) {
            if (table.columns().get(index).name().equals(name.name())) {
                return index;
            }
        }
        throw context.createError(
                SqlState.UNDEFINED_COLUMN,
                "column \"" + name.name() + "\" of relation \"" + table.name() + "\" does not exist",
                name.offset());
    }

    /** Returns the indexes of the columns that receive the {@code valueCount} values of each inserted row. */
    List<Integer> resolveInsertColumns(List<Identifier> columnNames, int valueCount) {
        List<Integer> indexes = resolveColumns(columnNames);
        if (valueCount > indexes.size()) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
        } else if (valueCount < columnNames.size()) {
            throw context.createError(
                    SqlState.SYNTAX_ERROR,
                    "INSERT has more target columns than expressions",
                    columnNames.get(valueCount).offset());
        }
        return indexes.subList(0, valueCount);
    }

    /** Returns the row that has {@code values} in the columns {@code indexes}, and defaults in the others. */
    List<Expression> completeRow(List<Integer> indexes, IntFunction<Expression> values) {
        context.getColumnUses()
                .recordAssignments(context.getEnvironment().databaseName(), table, Privilege.INSERT, indexes);
        Expression[] row = new Expression[table.columns().size()];
        for (int position = 0; position < indexes.size(); position++) {
            row[indexes.get(position)] = values.apply(position);
        }
        for (int index = 0; index < row.length; index++) {
            row[index] = row[index] != null ? row[index] : bindDefault(index);
        }
        return Arrays.asList(row);
    }

    /** Throws 428C9 if a statement may not supply a value for the column. */
    void checkAssignable(int columnIndex, boolean overridesIdentity) {
        ColumnDefinition column = table.columns().get(columnIndex);
        if (column.generation() != null) {
            throw new WharfException(
                    SqlState.GENERATED_ALWAYS,
                    "column \"" + column.name() + "\" is a generated column, and accepts only DEFAULT");
        }
        if (!overridesIdentity
                && table.findIdentity(column)
                        .filter(identity -> identity.kind() == Identity.Kind.ALWAYS)
                        .isPresent()) {
            throw new WharfException(
                            SqlState.GENERATED_ALWAYS,
                            "column \"" + column.name() + "\" is GENERATED ALWAYS, and accepts only DEFAULT")
                    .withHint("An INSERT can use OVERRIDING SYSTEM VALUE.");
        }
    }

    /** Like {@link #bindValues}, with defaults in the other columns. */
    List<Expression> bindRow(
            List<Integer> indexes, List<ExpressionSyntax> values, boolean overridesIdentity, ExpressionBinder binder) {
        return completeRow(indexes, bindValues(indexes, values, overridesIdentity, binder)::get);
    }

    /** Binds {@code values}, which are stored in the columns {@code indexes}. */
    List<Expression> bindValues(
            List<Integer> indexes, List<ExpressionSyntax> values, boolean overridesIdentity, ExpressionBinder binder) {
        for (int position = 0; position < indexes.size(); position++) {
            if (!(values.get(position) instanceof ExpressionSyntax.Default)) {
                checkAssignable(
                        indexes.get(position),
                        overridesIdentity || table.identities().isEmpty());
            }
        }
        return IntStream.range(0, indexes.size())
                .mapToObj(position -> bindValue(values.get(position), indexes.get(position), binder))
                .toList();
    }

    List<Expression> bindUpdatedRow(
            List<WriteSyntax.SetClause> assignments, List<Expression> oldRow, ExpressionBinder binder) {
        List<Expression> row = new ArrayList<>(oldRow);
        BitSet assigned = new BitSet();
        for (WriteSyntax.SetClause assignment : assignments) {
            int index = resolveColumn(assignment.column());
            if (assigned.get(index)) {
                throw new WharfException(
                        SqlState.SYNTAX_ERROR,
                        "multiple assignments to same column \""
                                + assignment.column().name() + "\"");
            }
            assigned.set(index);
            assignedIndexes.set(index);
            context.getColumnUses()
                    .recordAssignments(
                            context.getEnvironment().databaseName(), table, Privilege.UPDATE, List.of(index));
            if (!(assignment.value() instanceof ExpressionSyntax.Default)) {
                checkAssignable(index, false);
            }
            row.set(index, bindValue(assignment.value(), index, binder));
        }
        return row;
    }

    private Expression bindValue(ExpressionSyntax syntax, int columnIndex, ExpressionBinder binder) {
        return syntax instanceof ExpressionSyntax.Default
                ? bindDefault(columnIndex)
                : binder.bindAssigned(syntax, table.columns().get(columnIndex));
    }

    Expression bindDefault(int columnIndex) {
        ColumnDefinition column = table.columns().get(columnIndex);
        Optional<Identity> identity = table.findIdentity(column);
        if (identity.isPresent()) {
            return Identities.createNextValue(column, identity.get());
        }
        String sql = context.getEnvironment().catalog().findDefaultSql(column);
        if (sql == null || column.generation() != null) {
            return Coercions.createNull(column.type());
        }
        boolean isRecorded = parsedDefaults.containsKey(columnIndex);
        Expression value = context.bindStoredText(() -> bindDefault(
                context, parsedDefaults.computeIfAbsent(columnIndex, _ -> Parser.parseExpression(sql)), column));
        return isRecorded ? value : context.recordDefinition(value);
    }

    static Expression bindDefault(BindContext context, ExpressionSyntax syntax, ColumnDefinition column) {
        return new ExpressionBinder(context, Scope.EMPTY, Clause.of("DEFAULT expressions"))
                .bindAssigned(syntax, column);
    }

    /** Lets {@link #projectChange} write partial rows, if that pays. The changes must keep their primary keys. See {@link InheritedValues#selectColumns}. */
    void inheritColumns(IntFunction<Optional<Expression>> storedValues) {
        inheritedValues = InheritedValues.selectColumns(table, context.getEnvironment(), storedValues);
    }

    /** Notes that the statement replaces each row that it deletes, {@code oldRow}, by one of {@code newRows}. */
    void recordUpdates(List<Expression> oldRow, List<List<Expression>> newRows) {
        Set<Integer> uniqueIds = table.indexes().stream()
                .filter(IndexDefinition::isUnique)
                .flatMap(index -> index.columnIds().stream())
                .collect(Collectors.toSet());
        keepsUniqueKeys = !newRows.isEmpty()
                && IntStream.range(0, oldRow.size())
                        .filter(index ->
                                uniqueIds.contains(table.columns().get(index).id()))
                        .allMatch(index -> table.columns().get(index).generation() == null
                                && newRows.stream()
                                        .allMatch(row -> row.get(index).equals(oldRow.get(index))));
    }

    boolean keepsUniqueKeys() {
        return keepsUniqueKeys;
    }

    List<Integer> listInheritedColumnIndexes() {
        return List.copyOf(inheritedValues.keySet());
    }

    private List<Expression> selectStoredValues(List<Expression> row) {
        return IntStream.range(0, row.size())
                .mapToObj(index -> inheritedValues.getOrDefault(index, row.get(index)))
                .toList();
    }

    /** Returns the query whose outputs are those of {@link Write#changes}, and whose names are those of RETURNING. */
    BoundQuery projectChange(
            RowChange uncheckedChange,
            List<QuerySyntax.SelectItem> returning,
            Scope outer,
            UnaryOperator<Namespace> addSources,
            @Nullable Expression mergeAction) {
        RowChange change = addChecks(addGeneratedValues(uncheckedChange));
        List<Expression> outputs = new ArrayList<>(List.of(change.deletedAddress(), change.insertsRow()));
        if (returning.isEmpty()) {
            outputs.addAll(selectStoredValues(change.newRow()));
            return new BoundQuery(change.input(), List.of(), outputs);
        }
        context.getRelations().recordScan(table);
        Projection projection = Projection.extendInput(context, change.input());
        List<Symbol> columns = projection.addAll(change.newRow());
        context.getColumnSymbols().addAll(columns);
        List<Expression> row = Field.referenceSymbols(columns);
        outputs.addAll(selectStoredValues(row));
        Namespace namespace = addSources.apply(nameRow(row));
        if (!namespace.hasRelation("old") && !namespace.hasRelation("new")) {
            List<Expression> insertedRow = row.stream()
                    .map(value -> selectValue(
                            List.of(new Expression.When(change.insertsRow(), value)),
                            context.recordCastResult(Coercions.createNull(value.type()))))
                    .toList();
            namespace = namespace.concatenate(nameRow("old", change.oldRow())
                    .concatenate(nameRow("new", insertedRow))
                    .hideFields());
        }
        List<Field> fields = new ExpressionBinder(
                        context, outer.createChild(namespace), new Clause("RETURNING", null, null, null, mergeAction))
                .bindSelectItems(returning);
        fields.forEach(field -> outputs.add(field.value()));
        context.getDomains().recordReturning(fields);
        return new BoundQuery(
                projection.build(), fields.stream().map(Field::name).toList(), outputs);
    }

    /** Keeps the given values of the generated columns in the rows for which {@code condition} is true. */
    void skipGeneration(Expression condition) {
        generationExemptions.add(new Expression.When(condition, Expressions.FALSE));
    }

    /** Keeps the given values of the generated columns {@code columnIds}, which come from stored rows. */
    WriteTarget keepGeneratedValues(Set<Integer> columnIds) {
        keptColumnIds = columnIds;
        return this;
    }

    /** The action of a foreign key has no SET clause. */
    private boolean assignsColumn(RowChange change, int index) {
        return assignedIndexes.isEmpty()
                ? !change.newRow().get(index).equals(change.oldRow().get(index))
                : assignedIndexes.get(index);
    }

    /** Returns the condition under which the value at {@code index} is tested against its domain. A stored one may be the NULL of an outer join. */
    private Expression testNewDomainValue(RowChange change, int index, Expression value) {
        if (skipsDomainCheck.test(index)) {
            return Expressions.FALSE;
        } else if (table.columns().get(index).generation() != null) {
            return Expressions.TRUE;
        } else if (domainTests != null) {
            return domainTests.createCondition(index, value);
        }
        return change.deletedAddress() instanceof Expression.Constant || assignsColumn(change, index)
                ? Expressions.TRUE
                : new Expression.IsNull(change.deletedAddress());
    }

    /** Returns whether {@code change} assigns the generated {@code column}, or a column that it reads. */
    private boolean assignsInput(RowChange change, ColumnDefinition column) {
        return IntStream.range(0, table.columns().size())
                .filter(index -> assignsColumn(change, index))
                .mapToObj(table.columns()::get)
                .anyMatch(source -> source.equals(column)
                        || new GeneratedColumns(context, table)
                                .listDependents(source)
                                .contains(column));
    }

    private RowChange addGeneratedValues(RowChange change) {
        Expression isComputed = selectValue(generationExemptions, change.insertsRow());
        BoundQuery rows = new GeneratedColumns(context, table)
                .computeValues(
                        new BoundQuery(change.input(), List.of(), change.newRow()),
                        column -> !GeneratedColumns.mayChangeResult(column)
                                ? isComputed
                                : keptColumnIds.contains(column.id())
                                        ? Expressions.FALSE
                                        : change.deletedAddress() instanceof Expression.Constant
                                                        || assignsInput(change, column)
                                                ? isComputed
                                                : selectValue(
                                                        List.of(new Expression.When(
                                                                new Expression.IsNull(change.deletedAddress()),
                                                                isComputed)),
                                                        Expressions.FALSE));
        return new RowChange(
                rows.input(), change.deletedAddress(), change.insertsRow(), change.oldRow(), rows.outputs());
    }

    /** Makes the flag of each inserted row depend on the table's row security and CHECK constraints. */
    private RowChange addChecks(RowChange change) {
        if ((!Checks.hasTests(table)
                        && !table.isPartitioned()
                        && !policies.isRestricted()
                        && IndexZones.listRowTests(context, table, change.newRow())
                                .isEmpty())
                || change.insertsRow().equals(Expressions.FALSE)) {
            return change;
        }
        Projection projection = Projection.extendInput(context, change.input());
        List<Expression> row = Field.referenceSymbols(projection.addAll(change.newRow()));
        // An inherited value has passed NOT NULL before, and is not read for that.
        IntFunction<Expression> nullTests = index -> inheritedValues.containsKey(index)
                ? new Expression.And(List.of(
                        new Expression.IsNull(change.deletedAddress()),
                        new Expression.IsNull(inheritedValues.get(index))))
                : new Expression.IsNull(row.get(index));
        Expression test = selectValue(
                List.of(new Expression.When(
                        newRowTest.apply(row),
                        Checks.createTest(
                                context,
                                table,
                                row,
                                nullTests,
                                index -> testNewDomainValue(change, index, row.get(index)),
                                skippedChecks))),
                Expressions.FALSE);
        for (Expression zoneTest : IndexZones.listRowTests(context, table, row)) {
            Expression condition = keepsUniqueKeys
                    ? selectValue(
                            List.of(new Expression.When(new Expression.IsNull(change.deletedAddress()), zoneTest)),
                            Expressions.TRUE)
                    : zoneTest;
            test = selectValue(List.of(new Expression.When(condition, test)), Expressions.FALSE);
        }
        if (table.isPartitioned()) {
            test = selectValue(List.of(new Expression.When(testPartition(row), test)), Expressions.FALSE);
        }
        Expression insertsRow = selectValue(List.of(new Expression.When(change.insertsRow(), test)), Expressions.FALSE);
        return new RowChange(projection.build(), change.deletedAddress(), insertsRow, change.oldRow(), row);
    }

    /** Returns the CASE of {@code whens}, without the branches that make no difference. */
    static Expression selectValue(List<Expression.When> whens, Expression otherwise) {
        List<Expression.When> needed = new ArrayList<>(whens);
        if (!needed.isEmpty() && needed.getFirst().condition().equals(Expressions.TRUE)) {
            return needed.getFirst().result();
        }
        while (!needed.isEmpty() && needed.getLast().result().equals(otherwise)) {
            needed.removeLast();
        }
        return needed.isEmpty() ? otherwise : new Expression.Case(otherwise.type(), needed, otherwise);
    }

    /** Returns whether equal values of the column are identical, so that a join partner can stand in for it. */
    boolean isExactKeyColumn(int columnIndex) {
        SqlType type = table.columns().get(columnIndex).type();
        return table.primaryKey().contains(columnIndex)
                && (type.getVectorKind() == VectorKind.LONG || type.getVectorKind() == VectorKind.BYTES);
    }

    /** Returns an expression that is true unless no partition of the target accepts {@code row}, which is error 23514. */
    Expression testPartition(List<Expression> row) {
        return new Partitions(context, table).testNewRow(namedTable, row);
    }

    /** Returns the rows of {@code input}, whose columns are {@code row}, that are in the partition that the statement names, if any. */
    Plan filterPartition(Plan input, List<Expression> row) {
        return namedTable.isPartition()
                ? new Plan.SecurityBarrier(SelectBinder.createFilter(
                        input, new Partitions(context, table).createCondition(namedTable, row)))
                : input;
    }

    boolean isPartition() {
        return namedTable.isPartition();
    }
}
