package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.SetFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.ObjectIdentifiers;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds the items of a FROM clause. */
final class FromBinder {
    /** The rows of some FROM items and the names of their columns. */
    record Source(Plan plan, Namespace namespace) {}

    static final String UNNAMED_PREFIX = "unnamed_subquery_";
    static final Plan SINGLE_ROW = new Plan.Values(List.of(), List.of(List.of()));

    private final BindContext context;
    private final Scope outer;

    FromBinder(BindContext context, Scope outer) {
        this.context = context;
        this.outer = outer;
    }

    static Plan createCrossJoin(Plan left, Plan right) {
        return left.equals(SINGLE_ROW)
                ? right
                : new Plan.Join(Plan.JoinKind.INNER, left, right, Expressions.TRUE, isLateral(left, right));
    }

    private static boolean isLateral(Plan left, Plan right) {
        return !(right instanceof Plan.TableScan) && !Collections.disjoint(Plans.getFreeSymbols(right), left.outputs());
    }

    Source bindTables(List<TableSyntax> tables) {
        Source source = new Source(SINGLE_ROW, Namespace.EMPTY);
        for (TableSyntax table : tables) {
            context.enterNode();
            Source next = bindTable(table, source.namespace());
            source = new Source(
                    appendItem(source.plan(), next.plan()), source.namespace().concatenate(next.namespace()));
        }
        tables.forEach(_ -> context.leaveNode());
        return source;
    }

    /**
     * Joins {@code item} to the items before its comma. If it is a join with a lateral input, only that input becomes lateral. Otherwise
     * each row of that input would carry the outer values that it reads, such as a long array, through the join.
     */
    private static Plan appendItem(Plan preceding, Plan item) {
        if (item instanceof Plan.Join join
                && (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT)) {
            if (isLateral(preceding, join.left())) {
                Plan left = appendItem(preceding, join.left());
                return new Plan.Join(join.kind(), left, join.right(), join.condition(), isLateral(left, join.right()));
            }
            // The rows of a table have no order that the exchange of the inputs could change.
            if (join.kind() == Plan.JoinKind.INNER
                    && !join.lateral()
                    && isLateral(preceding, join.right())
                    && Plans.containsNode(join.left(), Plan.TableScan.class::isInstance)) {
                return new Plan.Join(
                        join.kind(), appendItem(preceding, join.right()), join.left(), join.condition(), false);
            }
        }
        return createCrossJoin(preceding, item);
    }

    /** {@code preceding} holds the items to the left, which a lateral item may refer to. */
    private Source bindTable(TableSyntax table, Namespace preceding) {
        return switch (table) {
            case TableSyntax.NamedTable named ->
                context.getOtherDatabases().bindInDatabase(named.name(), () -> bindNamedTable(named));
            case TableSyntax.PastTable past -> {
                PastTable resolved = context.getPastTables().resolveTable(past);
                Plan.TableScan scan = context.createScan(resolved.getScannedDefinition(), false);
                BoundQuery rows = readVisibleRows(resolved.definition(), scan, Privilege.SELECT);
                context.getRelations().recordColumns(resolved.definition(), rows.outputs());
                yield nameRelation(past.name(), past.alias(), scan.table(), rows);
            }
            case TableSyntax.ChangedTable changed ->
                nameQuery(
                        context.getChanges().bindClause(changed),
                        changed.alias(),
                        changed.start().name().getLastPart());
            case TableSyntax.DerivedTable derived -> {
                BoundQuery query = QueryBinder.bindQuery(
                        context, derived.query(), derived.lateral() ? outer.createChild(preceding) : outer);
                Source source = nameQuery(
                        query,
                        derived.alias(),
                        UNNAMED_PREFIX + preceding.relations().size());
                yield derived.lateral()
                        ? new Source(VolatileCorrelation.correlateSubquery(source.plan()), source.namespace())
                        : source;
            }
            case TableSyntax.FunctionTable function -> bindFunctionTable(function, preceding);
            case TableSyntax.JsonRecords records -> {
                BoundQuery query = JsonRecordBinder.bindRecords(
                        new ExpressionBinder(context, outer.createChild(preceding), Clause.of("functions in FROM")),
                        records);
                yield nameQuery(query, records.alias(), records.functionName());
            }
            case TableSyntax.SampledTable sample -> bindSample(sample);
            case TableSyntax.JoinedTable join -> bindJoin(join, preceding);
            case TableSyntax.AliasedJoin aliased -> {
                Source join = bindTable(aliased.join(), preceding);
                yield new Source(
                        join.plan(),
                        nameColumns(
                                join.namespace().fields(),
                                aliased.alias(),
                                aliased.alias().name()));
            }
        };
    }

    private Source nameQuery(BoundQuery query, TableSyntax.@Nullable Alias alias, String defaultName) {
        Plan plan = query.toPlan(context);
        return new Source(
                plan,
                nameColumns(
                        Field.createAll(query.names(), Field.referenceSymbols(plan.outputs()), query.domainIds()),
                        alias,
                        defaultName));
    }

    /** Each row is chosen independently. With a seed, that depends on its primary key, or without one on all its values. */
    private Source bindSample(TableSyntax.SampledTable sample) {
        Source source = bindTable(sample.table(), Namespace.EMPTY);
        ExpressionBinder binder = new ExpressionBinder(context, outer, Clause.of("TABLESAMPLE"));
        CallBinder calls = new CallBinder(binder);
        List<Expression> hashedValues = new ArrayList<>();
        if (sample.seed() != null) {
            hashedValues.add(context.getCoercions()
                    .coerceOperand(
                            binder.bind(sample.seed()),
                            SqlType.DOUBLE,
                            "REPEATABLE",
                            sample.seed().offset()));
            Namespace.Relation table = source.namespace().relations().getFirst();
            (table.primaryKey().isEmpty()
                            ? table.fields().stream().map(Field::value).toList()
                            : table.primaryKey())
                    .forEach(value -> hashedValues.add(binder.referenceField(value, BindContext.NO_OFFSET)));
        }
        Expression percentage = context.getCoercions()
                .coerceOperand(
                        binder.bind(sample.percentage()),
                        SqlType.REAL,
                        "TABLESAMPLE",
                        sample.percentage().offset());
        if (Expressions.getVolatility(percentage) == Volatility.VOLATILE) {
            percentage = new Expression.ScalarSubquery(
                    SqlType.REAL, Projection.projectOutputs(context, SINGLE_ROW, List.of(percentage)));
        }
        Plan rows = new Plan.Filter(
                source.plan(),
                new Expression.Comparison(
                        ComparisonOperator.LESS,
                        calls.createFunctionCall(hashedValues.isEmpty() ? "random" : "wharf_sample_hash", hashedValues),
                        calls.createFunctionCall("wharf_sample_fraction", List.of(percentage))));
        return new Source(hashedValues.isEmpty() ? evaluateOnce(rows) : rows, source.namespace());
    }

    /** A common table is the same for all outer rows, unless it refers to them. */
    private Plan evaluateOnce(Plan rows) {
        int tableId = context.createCommonTableId();
        return new Plan.With(
                List.of(new Plan.CommonTable(tableId, rows, false)),
                Plans.renameOutputs(
                        new Plan.CommonTableScan(tableId, context.createSymbols(rows.getOutputTypes())),
                        rows.outputs()));
    }

    private static Namespace nameColumns(List<Field> fields, TableSyntax.@Nullable Alias alias, String defaultName) {
        return Namespace.of(alias == null ? defaultName : alias.name(), renameFields(fields, alias));
    }

    private static List<Field> renameFields(List<Field> fields, TableSyntax.@Nullable Alias alias) {
        return alias == null || alias.columnNames().isEmpty()
                ? fields
                : Field.createAll(
                        ColumnNames.applyAliases(
                                fields.stream().map(Field::name).toList(),
                                alias.columnNames(),
                                "table \"" + alias.name() + "\""),
                        fields.stream().map(Field::value).toList(),
                        Lists.transform(fields, Field::domainId));
    }

    private Source bindNamedTable(TableSyntax.NamedTable table) {
        QualifiedName name = table.name();
        TableSyntax.Alias alias = table.alias();
        CommonTables.Entry commonTable = name.getQualifier() == null ? outer.findCommonTable(name.getLastPart()) : null;
        if (commonTable != null) {
            BoundQuery scan = commonTable.createScan();
            return new Source(
                    scan.input(),
                    nameColumns(
                            Field.createAll(scan.names(), scan.outputs(), scan.domainIds()),
                            alias,
                            name.getLastPart()));
        }
        RelationResolver relations = context.getRelations();
        RelationDefinition relation = relations.resolveTarget(name, SchemaSyntax.ObjectKind.TABLE);
        relations.recordReference(table, relation);
        Partitions.rejectOnly(name, relation);
        Plan.TableScan lockedScan = context.getLockedScans().get(table);
        BoundQuery scan = switch (relation) {
            case TableDefinition _
            when lockedScan != null ->
                readVisibleRows(lockedScan.table(), lockedScan, Privilege.SELECT, Privilege.UPDATE);
            case TableDefinition partition
            when partition.isPartition() -> {
                Partitions partitions = Partitions.of(context, partition);
                Plan.TableScan storageScan = context.createScan(partitions.parent(), false);
                List<Expression> row = Field.referenceSymbols(storageScan.columns());
                Plan rows = partitions.filterRows(partition, storageScan);
                yield BoundQuery.of(
                        new TablePolicies(context, partition).filterRows(rows, row, List.of(Privilege.SELECT)),
                        List.of());
            }
            case TableDefinition definition ->
                SystemCatalog.isSystemSchema(definition.schemaName())
                        ? BoundQuery.of(context.createSystemScan(definition), List.of())
                        : readVisibleRows(definition, context.createScan(definition, false), Privilege.SELECT);
            case SequenceDefinition sequence -> new SequenceBinder(context).bindScan(sequence);
            case ViewDefinition view ->
                view.isStream() ? context.getChanges().bindStream(view) : relations.expandView(view);
            case UserObject object -> throw new IllegalStateException(object.name() + " is not a relation");
        };
        return nameRelation(name, alias, relation, context.getOtherDatabases().exportRows(scan));
    }

    private BoundQuery readVisibleRows(TableDefinition table, Plan.TableScan scan, Privilege... commands) {
        return BoundQuery.of(new TablePolicies(context, table).filterScan(scan, List.of(commands)), List.of());
    }

    private Source nameRelation(
            QualifiedName name, TableSyntax.@Nullable Alias alias, RelationDefinition relation, BoundQuery scan) {

        List<Expression> primaryKey = relation instanceof TableDefinition definition
                ? definition.primaryKey().stream().map(scan.outputs()::get).toList()
                : List.of();
        List<Field> fields = renameFields(
                context.getOtherDatabases().exportFields(context.getRelations().nameColumns(name, relation, scan)),
                alias);
        return new Source(
                scan.input(),
                Namespace.of(new Namespace.Relation(
                        alias == null ? name.getLastPart() : alias.name(),
                        alias == null ? context.getRelations().getColumnQualifier(name, relation) : null,
                        fields,
                        primaryKey,
                        false,
                        RelationResolver.listCurrentFields(relation, scan),
                        ObjectIdentifiers.findSystemOid(relation),
                        alias == null ? context.findDatabaseName() : null)));
    }

    private Source bindFunctionTable(TableSyntax.FunctionTable table, Namespace preceding) {
        ExpressionBinder binder =
                new ExpressionBinder(context, outer.createChild(preceding), Clause.of("functions in FROM"));
        FunctionCalls functions = new FunctionCalls(binder);
        FunctionCalls.Match match = functions.findMatch(table.call());
        String name = match == null
                ? CallBinder.resolveName(table.call())
                : table.call().name().getLastPart();
        if (match == null && name.equals("pg_partition_ancestors")) {
            int offset = table.call().offset();
            ExpressionSyntax ancestors = new ExpressionSyntax.FunctionCall(
                    new QualifiedName(List.of("wharf_list_ancestors"), offset),
                    table.call().arguments(),
                    null);
            return bindFunctionTable(
                    new TableSyntax.FunctionTable(
                            new ExpressionSyntax.FunctionCall(
                                    new QualifiedName(List.of("unnest"), offset), List.of(ancestors), null),
                            table.withOrdinality(),
                            Objects.requireNonNullElse(
                                    table.alias(),
                                    new TableSyntax.Alias(name, List.of(new Identifier("relid", offset))))),
                    preceding);
        }
        if (name.equals("pg_get_keywords") || name.equals("pg_available_extensions")) {
            return bindNamedTable(new TableSyntax.NamedTable(table.call().name(), table.alias()));
        }
        SystemCatalog.Macro macro = SystemCatalog.findTableMacro(
                        name, table.call().arguments().size())
                .orElse(null);
        if (macro != null && !table.withOrdinality()) {
            BoundQuery query = new CatalogCalls(binder)
                    .expandTableMacro(macro, binder.bindAll(table.call().arguments()));
            return nameQuery(query, table.alias(), name);
        }
        List<String> names = new ArrayList<>(List.of(name));
        Plan plan;
        if (match != null && match.returnsSet()) {
            plan = VolatileCorrelation.correlateFunction(
                    functions.expandSet(match, table.withOrdinality()),
                    match.arguments().values());
            names = new ArrayList<>(Lists.transform(
                    match.function().results(), result -> result.name().isEmpty() ? name : result.name()));
        } else if (match == null && FunctionCatalog.isTableFunction(name)) {
            List<Expression> arguments = binder.bindAll(
                    LegacySpellings.convertCall(context, table.call()).arguments());
            if (name.equals("unnest") && arguments.size() > 1) {
                plan = unnestArrays(arguments, table.withOrdinality());
                names.addAll(Collections.nCopies(arguments.size() - 1, name));
            } else {
                plan = SetReturningCalls.createTableFunction(context, name, arguments, table.withOrdinality());
                names = new ArrayList<>(
                        FunctionCatalog.resolveTableFunction(name, Coercions.getTypes(arguments)).columns().stream()
                                .map(SetFunction.Column::name)
                                .toList());
            }
        } else {
            Expression value = binder.bindTyped(table.call());
            plan = Projection.projectOutputs(
                    context,
                    SINGLE_ROW,
                    table.withOrdinality()
                            ? List.of(value, new Expression.Constant(SqlType.BIGINT, 1L))
                            : List.of(value));
        }
        if (table.alias() != null && names.equals(List.of(name))) {
            names.set(0, table.alias().name());
        }
        if (table.withOrdinality()) {
            names.add("ordinality");
        }
        List<Field> fields = renameFields(
                Field.createAll(
                        names,
                        Field.referenceSymbols(plan.outputs()),
                        match != null
                                ? Field.getDomainIds(match.function().results())
                                : List.of(context.getDomains().getDomainId(table.call()))),
                table.alias());
        return new Source(
                plan,
                Namespace.of(new Namespace.Relation(
                        table.alias() == null ? name : table.alias().name(),
                        null,
                        fields,
                        List.of(),
                        fields.size() == 1,
                        null,
                        null,
                        null)));
    }

    private Plan unnestArrays(List<Expression> arrays, boolean withOrdinality) {
        List<Expression> arguments = new ArrayList<>();
        List<Symbol> outputs = new ArrayList<>();
        for (Expression array : arrays) {
            Plan.TableFunction function =
                    SetReturningCalls.createTableFunction(context, "unnest", List.of(array), false);
            arguments.addAll(function.listColumnArrays());
            outputs.addAll(function.outputs());
        }
        if (withOrdinality) {
            outputs.add(context.createSymbol(SqlType.BIGINT));
        }
        return new Plan.TableFunction("unnest", arguments, withOrdinality, outputs);
    }

    private Source bindJoin(TableSyntax.JoinedTable join, Namespace preceding) {
        if (join.kind() != Plan.JoinKind.INNER) {
            context.recordAbsentRows();
        }
        context.enterNode();
        Source left = bindTable(join.left(), preceding);
        Source right = bindTable(join.right(), preceding.concatenate(left.namespace()));
        context.leaveNode();
        boolean lateral = isLateral(left.plan(), right.plan());
        if (lateral && (join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL)) {
            throw new WharfException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
        Namespace namespace = left.namespace().concatenate(right.namespace());
        Expression condition;
        if (join.natural() || !join.usingColumns().isEmpty()) {
            UsingColumns using = new UsingColumns(
                    context, join, left.namespace().fields(), right.namespace().fields());
            condition = using.getCondition();
            namespace = new Namespace(namespace.relations(), using.getFields());
        } else {
            condition = new ExpressionBinder(context, outer.createChild(namespace), Clause.of("JOIN conditions"))
                    .bindCondition(join.condition(), "JOIN/ON");
        }
        return new Source(new Plan.Join(join.kind(), left.plan(), right.plan(), condition, lateral), namespace);
    }
}
