package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ObjectSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.ParsedStatement;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Resolves the names and types of a parsed statement, by PostgreSQL's rules, and produces its {@link Command}. */
public final class Binder {
    private Binder() {}

    /** {@code parameterTypes} may be short or hold UNKNOWN; the binder infers those types. */
    public static BoundStatement bindStatement(
            ParsedStatement statement,
            BindEnvironment environment,
            List<SqlType> parameterTypes,
            SchemaHistory history) {
        BindContext context = new BindContext(environment, statement.source(), parameterTypes, history);
        Command command = bindCommand(context, statement.syntax());
        if (command instanceof Command.Explain explain && explain.command() instanceof Command.CompoundWrite) {
            throw WharfException.createUnsupported("EXPLAIN with a data-modifying statement in WITH");
        }
        Set<Integer> unreadTargetOffsets = context.getUnreadTargetOffsets();
        if (!unreadTargetOffsets.isEmpty()) {
            context = new BindContext(environment, statement.source(), parameterTypes, history);
            context.getUnreadTargetOffsets().addAll(unreadTargetOffsets);
            command = bindCommand(context, statement.syntax());
        }
        new MaterializedViews(context).checkPopulated();
        List<SqlType> resolvedTypes = context.getParameters().getResolvedTypes();
        if (context.getParameters().isUsedWithoutType()) {
            return bindStatement(statement, environment, resolvedTypes, history);
        }
        List<DatabaseReads> otherDatabases = context.getOtherDatabases().listReads(command);
        return new BoundStatement(
                command,
                resolvedTypes,
                !(statement.syntax() instanceof SchemaSyntax)
                        && context.getPastTables().listTables().isEmpty(),
                Set.copyOf(context.getScannedTableIds()),
                context.getRelations().getScannedRelations(),
                context.getRelations().getViewSourceIds(),
                Set.copyOf(context.getInputRelationNames()),
                Set.copyOf(context.getRoleNames()),
                context.getRelations().getLiteralSchemaNames(),
                context.getPastTables().listNamedTables(),
                context.getChanges().describeAccess(command),
                Set.copyOf(context.getCascadedRelationIds()),
                List.copyOf(context.getDefinitionPlans()),
                List.copyOf(context.getListedColumns()),
                context.getRelations().listUses().addPolicies(otherDatabases),
                otherDatabases);
    }

    /** Returns the tables whose indexes {@code command} names. */
    public static List<TableDefinition> resolveReindexTargets(Command.Reindex command, BindEnvironment environment) {
        return new IndexBinder(createContext(environment)).resolveReindexTargets(command);
    }

    public static Command.ChangeSchema bindCreateSchema(String name, boolean ifNotExists, BindEnvironment environment) {
        return new CreateBinder(createContext(environment))
                .bindCreateSchema(new SchemaSyntax.CreateSchema(name, ifNotExists));
    }

    /** Returns the relation with the dot-separated {@code nameParts}, or throws 42P01. */
    public static RelationDefinition resolveRelation(List<String> nameParts, BindEnvironment environment) {
        return createContext(environment)
                .getRelations()
                .resolveRelation(new QualifiedName(nameParts, BindContext.NO_OFFSET));
    }

    /** Returns the ids of the tables that {@code querySql} scans. The query does not run, so policies and unpopulated views cause no error. */
    public static List<Long> resolveScannedTableIds(String querySql, BindEnvironment environment) {
        BindContext context = new BindContext(environment, querySql, List.of(), SchemaHistory.UNAVAILABLE);
        context.markAsDefinitionOnly();
        var _ = bindQuery(context, Parser.parseQuery(querySql));
        return context.getScannedTableIds();
    }

    /** Throws if {@code changes}, which no bound statement contains, would change the values of a virtual column in {@code environment}. */
    public static void checkVirtualColumns(List<SchemaChange> changes, BindEnvironment environment) {
        new VirtualColumns(createContext(environment)).checkChanges(changes);
    }

    /** Returns {@code ddl}, which no bound statement contains, with the removal of the defaults and checks that name its dropped relations. They are 2BP01 unless {@code cascade}. */
    public static Command.ChangeSchema dropDependentLiterals(
            Command.ChangeSchema ddl, boolean cascade, BindEnvironment environment) {
        return LiteralCascades.completeChanges(createContext(environment), ddl, cascade);
    }

    /** Returns a context for names that are not part of a statement's text. */
    static BindContext createContext(BindEnvironment environment) {
        return new BindContext(environment, "", List.of(), SchemaHistory.UNAVAILABLE);
    }

    private static Command bindCommand(BindContext context, StatementSyntax syntax) {
        Command command = switch (syntax) {
            case QuerySyntax query
            when CommonTables.hasWrites(query.with()) ->
                CommonTables.bindCompoundWrite(
                        context,
                        query.with(),
                        scope -> bindQuery(
                                context,
                                new QuerySyntax(null, query.body(), query.orderBy(), query.limit(), query.skip()),
                                scope));
            case WriteSyntax write
            when CommonTables.hasWrites(write.with()) ->
                CommonTables.bindCompoundWrite(
                        context,
                        write.with(),
                        scope -> WriteBinder.bindWrite(
                                context,
                                new WriteSyntax(null, write.target(), write.operation(), write.returning()),
                                scope));
            case QuerySyntax query -> bindQuery(context, query);
            case StatementSyntax.LockingQuery query -> RowLockBinder.bindLockingQuery(context, query);
            case WriteSyntax write -> WriteBinder.bindWrite(context, write);
            case StatementSyntax.WriteTemplate template -> WriteBinder.bindTemplate(context, template);
            case StatementSyntax.UtilityStatement utility -> utility.command();
            case StatementSyntax.CopyStatement copy -> new CopyBinder(context, copy).bindCopy();
            case StatementSyntax.ExplainStatement explain ->
                new Command.Explain(bindCommand(context, explain.statement()), explain.analyze(), explain.asJson());
            case StatementSyntax.DeclareStatement declare ->
                new Command.DeclareCursor(
                        declare.cursorName(), bindQuery(context, declare.query()), declare.withHold());
            case StatementSyntax.ExecuteStatement execute ->
                new Command.Execute(
                        execute.name(),
                        context.getRelations()
                                .bindWithoutScans(
                                        "a subquery in an EXECUTE parameter", () -> bindArguments(context, execute)));
            case SchemaSyntax.CreateSchema create -> new CreateBinder(context).bindCreateSchema(create);
            case SchemaSyntax.CreateTable create -> new CreateBinder(context).bindCreateTable(create);
            case SchemaSyntax.CreateTableAs create ->
                new CreateBinder(context).bindCreateTableAs(create, UnaryOperator.identity());
            case SchemaSyntax.CloneTable clone -> new CloneBinder(context).bindClone(clone);
            case SchemaSyntax.RestoreTable restore -> new CloneBinder(context).bindRestore(restore);
            case SchemaSyntax.CreateView create -> new CreateBinder(context).bindCreateView(create);
            case SchemaSyntax.CreateStream create -> new StreamBinder(context).bindCreate(create);
            case SchemaSyntax.AdvanceStream advance -> new StreamBinder(context).bindAdvance(advance);
            case SchemaSyntax.CreateSequence create -> new SequenceBinder(context).bindCreate(create);
            case SchemaSyntax.CreateIndex create -> new IndexBinder(context).bindCreate(create);
            case SchemaSyntax.RenameIndex rename -> new IndexBinder(context).bindRename(rename);
            case SchemaSyntax.DropIndex drop -> new IndexBinder(context).bindDrop(drop);
            case SchemaSyntax.Comment comment -> CommentBinder.bindComment(context, comment);
            case SchemaSyntax.ObjectComment comment -> CommentBinder.bindObjectComment(context, comment);
            case SchemaSyntax.CreatePolicy create -> new PolicyBinder(context).bindCreate(create);
            case SchemaSyntax.AlterPolicy alter -> new PolicyBinder(context).bindAlter(alter);
            case SchemaSyntax.DropPolicy drop -> new PolicyBinder(context).bindDrop(drop);
            case SchemaSyntax.ObjectStatement(ObjectSyntax statement) ->
                new ObjectBinder(context).bindStatement(statement);
            case SchemaSyntax.CreateMaterializedView create -> new MaterializedViews(context).bindCreate(create);
            case SchemaSyntax.CreatePartitionedTable create -> new PartitionBinder(context).bindCreate(create);
            case SchemaSyntax.AddPartition add -> new PartitionBinder(context).bindAdd(add);
            // The index of a partitioned table already covers all partitions.
            case SchemaSyntax.AttachIndex _ -> new Command.ChangeSchema("ALTER INDEX", List.of(), List.of());
            case SchemaSyntax.Refresh refresh -> new MaterializedViews(context).bindRefresh(refresh);
            case SchemaSyntax.Drop drop -> new DropBinder(context).bindDrop(drop);
            case SchemaSyntax.Truncate truncate -> new DropBinder(context).bindTruncate(truncate);
            case SchemaSyntax.Alter alter -> new AlterBinder(context).bindAlter(alter);
        };
        if (!(syntax instanceof SchemaSyntax)) {
            return command;
        }
        if (!(syntax instanceof SchemaSyntax.AddPartition)) {
            if (!isCascadingDrop(syntax)) {
                command = new VirtualColumns(context).completeCommand(command);
            }
            command = new PartitionChanges(context).completeCommand(command);
            command = TableLiterals.completeCommand(context, command);
            // Other statements than DROP remove a table or view only by CASCADE.
            command = LiteralCascades.completeCommand(
                    context, command, !(syntax instanceof SchemaSyntax.Drop drop) || drop.cascade());
        }
        return new FunctionBodies(context).completeCommand(command);
    }

    private static boolean isCascadingDrop(StatementSyntax syntax) {
        return switch (syntax) {
            case SchemaSyntax.Drop drop -> drop.cascade();
            case SchemaSyntax.ObjectStatement(ObjectSyntax.Drop drop) -> drop.cascade();
            default -> false;
        };
    }

    private static Command.Query bindArguments(BindContext context, StatementSyntax.ExecuteStatement execute) {
        BoundQuery bound = QueryBinder.bindQuery(
                context, QuerySyntax.of(new QuerySyntax.ValuesList(List.of(execute.arguments()))), Scope.EMPTY);
        CatalogCalls calls = new CatalogCalls(new ExpressionBinder(context, Scope.EMPTY, Clause.of("EXECUTE")));
        return new BoundQuery(bound.input(), bound.names(), calls.convertToNames(bound.outputs())).toCommand(context);
    }

    /** Binds a query whose rows are sent to the client. */
    static Command.Query bindQuery(BindContext context, QuerySyntax query) {
        return bindQuery(context, query, Scope.EMPTY);
    }

    private static Command.Query bindQuery(BindContext context, QuerySyntax query, Scope outer) {
        CatalogCalls calls = new CatalogCalls(new ExpressionBinder(context, Scope.EMPTY, Clause.of("SELECT")));
        BoundQuery bound = calls.convertArraysToResults(
                QueryBinder.bindQuery(context, CatalogCalls.convertOutputsToNames(query), outer));
        List<Expression> outputs = bound.outputs().stream()
                .map(context.getOtherDatabases()::convertEnumToText)
                .map(output -> calls.convertToResult(output, !query.orderBy().isEmpty()))
                .toList();
        return new BoundQuery(bound.input(), bound.names(), outputs).toCommand(context);
    }
}
