package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Determinism;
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
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tables of one WITH clause. */
final class CommonTables {
    /** One common table, which counts the references to it. */
    final class Entry {
        private final int id;
        private final QuerySyntax.NamedQuery syntax;
        private List<String> columnNames = List.of();
        private List<Long> domainIds = List.of();
        private @Nullable Plan query;
        private boolean recursive;
        private boolean started;
        private boolean bound;
        private int referenceCount;
        /** Whether a step of a compound write computes the rows. */
        private boolean isStep;

        private Entry(int id, QuerySyntax.NamedQuery syntax) {
            this.id = id;
            this.syntax = syntax;
        }

        /** Returns false while the table's own query is being bound. */
        boolean isBound() {
            return bound || !started;
        }

        BoundQuery createScan() {
            if (!started) {
                bindEntry(this, true);
            } else if (!bound && !equals(currentEntry)) {
                throw new WharfException(
                        SqlState.FEATURE_NOT_SUPPORTED, "mutual recursion between WITH items is not implemented");
            }
            if (query == null) {
                throw new WharfException(
                        SqlState.INVALID_RECURSION,
                        "recursive query \"" + syntax.name().name()
                                + "\" does not have the form non-recursive-term UNION [ALL] recursive-term");
            }
            if (isStep && columnNames.isEmpty()) {
                throw new WharfException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "WITH query \"" + syntax.name().name() + "\" does not have a RETURNING clause");
            }
            referenceCount += isStep ? 0 : 1;
            List<Symbol> columns = context.createDerivedSymbols(
                    query.getOutputTypes(), List.of(Field.referenceSymbols(query.outputs())));
            return BoundQuery.of(
                            isStep
                                    ? new Plan.InputRelation(getStepName(), columns)
                                    : new Plan.CommonTableScan(id, columns),
                            columnNames)
                    .withDomains(domainIds);
        }

        private String getStepName() {
            return "WITH " + syntax.name().name();
        }

        private void define(Plan plan, BoundQuery source) {
            query = plan;
            domainIds = source.domainIds();
            columnNames = ColumnNames.applyAliases(
                    source.names(),
                    syntax.columnNames(),
                    "WITH query \"" + syntax.name().name() + "\"");
        }
    }

    private final BindContext context;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    /** Each entry follows those that it reads. */
    private final List<Entry> boundEntries = new ArrayList<>();

    private final Scope scope;
    private @Nullable Entry currentEntry;
    /** Null unless the clause may have writes. */
    private final @Nullable Map<Entry, Write> writes;

    CommonTables(BindContext context, QuerySyntax.@Nullable WithClause with, Scope outer) {
        this(context, with, outer, null);
    }

    private CommonTables(
            BindContext context,
            QuerySyntax.@Nullable WithClause with,
            Scope outer,
            @Nullable Map<Entry, Write> writes) {
        this.writes = writes;
        this.context = context;
        this.scope =
                with == null ? outer : new Scope(outer, Namespace.EMPTY, entries, null, outer.mergeAction(), false);
        if (with != null) {
            bindEntries(with);
            with.queries().forEach(_ -> context.leaveNode());
        }
    }

    static boolean hasWrites(QuerySyntax.@Nullable WithClause with) {
        return with != null && with.queries().stream().anyMatch(table -> table.query() instanceof WriteSyntax);
    }

    /** Binds a statement whose clause {@code with} has writes. {@code mainBinder} binds the rest of it. */
    static Command bindCompoundWrite(
            BindContext context, QuerySyntax.@Nullable WithClause with, Function<Scope, Command> mainBinder) {
        CommonTables tables = new CommonTables(context, with, Scope.EMPTY, new HashMap<>());
        return tables.createSteps(mainBinder.apply(tables.scope));
    }

    /** Each step computes the tables that it reads, unless two computations could differ. Such a table is a step of its own. */
    private Command createSteps(Command main) {
        List<Command.CompoundWrite.Step> steps = new ArrayList<>();
        for (Entry entry : boundEntries) {
            Plan query = Objects.requireNonNull(entry.query);
            Write write = Objects.requireNonNull(writes).get(entry);
            if (write != null) {
                steps.add(new Command.CompoundWrite.Step(
                        entry.getStepName(), write.withChanges(attachToStep(write.changes()))));
            } else if (entry.referenceCount > 1) {
                Plan rows =
                        attachToStep(new Plan.CommonTableScan(entry.id, context.createSymbols(query.getOutputTypes())));
                if (Plans.isVolatile(rows) || !Determinism.isRepeatable(rows)) {
                    steps.add(new Command.CompoundWrite.Step(entry.getStepName(), new Command.Query(rows, List.of())));
                    entry.isStep = true;
                }
            }
        }
        steps.add(new Command.CompoundWrite.Step(
                "",
                main instanceof Command.Query query
                        ? new Command.Query(attachToStep(query.plan()), query.columns())
                        : ((Write) main).withChanges(attachToStep(((Write) main).changes()))));
        return new Command.CompoundWrite(List.copyOf(steps));
    }

    private Plan attachToStep(Plan plan) {
        List<Plan> readers = new ArrayList<>(List.of(plan));
        List<Entry> usedEntries = new ArrayList<>();
        for (Entry entry : boundEntries.reversed()) {
            if (!entry.isStep && readers.stream().anyMatch(reader -> readsTable(reader, entry))) {
                readers.add(Objects.requireNonNull(entry.query));
                usedEntries.addFirst(entry);
            }
        }
        return Plans.rewrite(
                attachTables(plan, usedEntries),
                node -> boundEntries.stream()
                        .filter(entry ->
                                entry.isStep && node instanceof Plan.CommonTableScan scan && scan.id() == entry.id)
                        .<Plan>map(entry -> new Plan.InputRelation(entry.getStepName(), node.outputs()))
                        .findAny()
                        .orElse(node));
    }

    private static boolean readsTable(Plan plan, Entry entry) {
        return Plans.containsNode(plan, node -> node instanceof Plan.CommonTableScan scan && scan.id() == entry.id);
    }

    private BoundQuery bindWrite(Entry entry, WriteSyntax syntax) {
        if (writes == null) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "WITH clause containing a data-modifying statement must be at the top level");
        }
        Write write = WriteBinder.bindWrite(context, syntax, scope);
        writes.put(entry, write);
        entry.isStep = true;
        List<Symbol> outputs = write.changes().outputs();
        return new BoundQuery(
                write.changes(),
                write.returning().stream().map(ResultColumn::name).toList(),
                Field.referenceSymbols(
                        outputs.subList(outputs.size() - write.returning().size(), outputs.size())),
                context.getDomains().getReturningIds());
    }

    private BoundQuery bindDefinition(Entry entry, QuerySyntax definition, boolean mayRecurse) {
        return mayRecurse
                        && definition.orderBy().isEmpty()
                        && definition.limit() == null
                        && definition.skip() == null
                        && definition.body() instanceof QuerySyntax.Combination union
                        && union.operator() == Plan.SetOperator.UNION
                ? bindRecursiveQuery(entry, union)
                : QueryBinder.bindQuery(context, definition, scope);
    }

    /** Returns the scope in which the tables are visible. */
    Scope getScope() {
        return scope;
    }

    /** With RECURSIVE, each table is visible to all others, and is bound at its first reference. */
    private void bindEntries(QuerySyntax.WithClause with) {
        Map<String, Entry> declaredEntries = new LinkedHashMap<>();
        for (QuerySyntax.NamedQuery syntax : with.queries()) {
            Identifier name = syntax.name();
            if (declaredEntries.put(name.name(), new Entry(context.createCommonTableId(), syntax)) != null) {
                throw context.createError(
                        SqlState.DUPLICATE_ALIAS,
                        "WITH query name \"" + name.name() + "\" specified more than once",
                        name.offset());
            }
        }
        if (with.recursive()) {
            entries.putAll(declaredEntries);
        }
        declaredEntries.forEach((name, entry) -> {
            // Inlining can chain all tables of the clause, so each counts as a level of nesting.
            context.enterNode();
            if (!entry.started) {
                bindEntry(entry, with.recursive());
            }
            entries.put(name, entry);
        });
    }

    private void bindEntry(Entry entry, boolean mayRecurse) {
        Entry referencingEntry = currentEntry;
        currentEntry = entry;
        entry.started = true;
        BoundQuery query = entry.syntax.query() instanceof WriteSyntax write
                ? bindWrite(entry, write)
                : bindDefinition(entry, (QuerySyntax) entry.syntax.query(), mayRecurse);
        entry.define(query.toPlan(context), query);
        entry.bound = true;
        boundEntries.add(entry);
        currentEntry = referencingEntry;
    }

    /** A recursive table's plan must be a union, so each term gets the tables of a nested WITH. */
    private BoundQuery bindRecursiveQuery(Entry entry, QuerySyntax.Combination union) {
        CommonTables nested = new CommonTables(context, ((QuerySyntax) entry.syntax.query()).with(), scope);
        BoundQuery query = bindRecursiveUnion(entry, union, nested.scope);
        Plan plan = query.toPlan(context);
        if (entry.recursive
                && nested.entries.values().stream()
                        .anyMatch(table -> Plans.isVolatile(Objects.requireNonNull(table.query)))) {
            throw WharfException.createUnsupported("a volatile WITH query inside a recursive query");
        }
        return BoundQuery.of(
                        entry.recursive ? Plans.mapInputs(plan, nested::attachTo) : nested.attachTo(plan),
                        query.names())
                .withDomains(query.domainIds());
    }

    /** Rejects a reference of {@code entry} to itself where {@code step} would not be monotonic in it. */
    private static void checkRecursiveTerm(Entry entry, Plan step) {
        Plans.forEachNode(step, node -> {
            if (node instanceof Plan.Join join) {
                if (join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL) {
                    rejectReference(entry, join.right(), "an outer join");
                }
                if (join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL) {
                    rejectReference(entry, join.left(), "an outer join");
                }
            } else if (node instanceof Plan.SetOperation set
                    && (set.operator() == Plan.SetOperator.EXCEPT
                            || (set.operator() == Plan.SetOperator.INTERSECT && set.all()))) {
                rejectReference(
                        entry, set.all() ? set : set.right(), set.operator().name());
            }
            Plans.getExpressions(node)
                    .forEach(expression -> Expressions.forEachNode(
                            expression, part -> rejectReference(entry, Expressions.getSubquery(part), "a subquery")));
        });
    }

    private static void rejectReference(Entry entry, @Nullable Plan plan, String constructName) {
        if (plan != null && readsTable(plan, entry)) {
            throw new WharfException(
                    SqlState.INVALID_RECURSION,
                    "recursive reference to query \"" + entry.syntax.name().name() + "\" must not appear within "
                            + constructName);
        }
    }

    private BoundQuery bindRecursiveUnion(Entry entry, QuerySyntax.Combination union, Scope termScope) {
        BoundQuery seed = QueryBinder.bindQuery(context, union.left(), termScope);
        // Later rows may have other lengths and scales than the first.
        List<Expression> outputs = seed.outputs().stream()
                .map(context.getCoercions()::resolveUnknown)
                .map(output -> context.getCoercions()
                        .coerce(output, Coercions.removeModifiers(output.type()), CastContext.IMPLICIT))
                .toList();
        Plan seedPlan = Projection.projectOutputs(context, seed.input(), outputs);
        entry.define(seedPlan, seed);
        BoundQuery step = QueryBinder.bindQuery(context, union.right(), termScope);
        if (entry.referenceCount == 0) {
            return QueryBinder.combineQueries(context, union, seed, step);
        }
        String subject = "recursive query \"" + entry.syntax.name().name() + "\"";
        if (entry.referenceCount > 1) {
            throw new WharfException(
                    SqlState.INVALID_RECURSION, "reference to " + subject + " must not appear more than once");
        }
        entry.recursive = true;
        entry.referenceCount = 0;
        BoundQuery combined = QueryBinder.combineQueries(context, union, BoundQuery.of(seedPlan, seed.names()), step);
        for (int index = 0; index < outputs.size(); index++) {
            if (!outputs.get(index).type().equals(combined.outputs().get(index).type())) {
                throw new WharfException(
                                SqlState.DATATYPE_MISMATCH,
                                subject + " column " + (index + 1) + " has type "
                                        + outputs.get(index).type() + " in non-recursive term but type "
                                        + combined.outputs().get(index).type() + " overall")
                        .withHint("Cast the output of the non-recursive term to the correct type.");
            }
        }
        checkRecursiveTerm(entry, combined.input());
        // The step has assumed the domains of the seed for all rows, so one that it loses invalidates the others.
        List<Long> domainIds = DerivedDomains.combineOutputs(seed, step);
        return domainIds.equals(seed.domainIds()) ? combined.withDomains(domainIds) : combined;
    }

    /** Returns {@code plan} with the tables that are used once inlined, below a node that defines the others. */
    Plan attachTo(Plan plan) {
        return attachTables(plan, boundEntries);
    }

    private static Plan attachTables(Plan plan, List<Entry> entries) {
        Map<Integer, Plan> inlined = new HashMap<>();
        List<Plan.CommonTable> tables = new ArrayList<>();
        for (Entry entry : entries) {
            Plan query = inlineTables(Objects.requireNonNull(entry.query), inlined);
            if (entry.referenceCount == 1
                    && !entry.recursive
                    && !entry.syntax.materialized()
                    && !Plans.isVolatile(query)) {
                inlined.put(entry.id, query);
            } else if (entry.referenceCount > 0) {
                tables.add(new Plan.CommonTable(entry.id, query, entry.recursive));
            }
        }
        Plan body = inlineTables(plan, inlined);
        return tables.isEmpty() ? body : new Plan.With(tables, body);
    }

    private static Plan inlineTables(Plan plan, Map<Integer, Plan> queries) {
        return queries.isEmpty()
                ? plan
                : Plans.rewrite(plan, node -> {
                    Plan query = node instanceof Plan.CommonTableScan scan ? queries.get(scan.id()) : null;
                    if (query == null) {
                        return node;
                    }
                    List<Expression> columns = Field.referenceSymbols(query.outputs());
                    return new Plan.Project(
                            query,
                            IntStream.range(0, columns.size())
                                    .mapToObj(index ->
                                            new Plan.Assignment(node.outputs().get(index), columns.get(index)))
                                    .toList());
                });
    }
}
