package io.wharf.engine.statement;

import com.google.common.base.Suppliers;
import io.wharf.data.Casts;
import io.wharf.data.SchemaChange;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.point.PointWrite;
import io.wharf.optimizer.rewrite.SourceOrder;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.ConstantChecker;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the engine derives from a command's plan, each part on first use. Thread-safe. */
public final class CommandQueries {

    private final Command command;
    private final List<CommandQueries> stepQueries;
    private final List<Plan> definitionPlans;
    private final Supplier<PreparedQuery> mainQuery;
    private final Supplier<Optional<PointWrite>> pointWrite;
    private final Supplier<Boolean> changesSettings;
    private final Supplier<Boolean> readsStatementTime;
    private final Supplier<List<Expression.Cast>> parameterCasts = Suppliers.memoize(this::listParameterCasts);
    private final Supplier<List<Expression>> parameterCalls = Suppliers.memoize(this::listParameterCalls);
    private volatile boolean constantsAreChecked;

    CommandQueries(Command command, List<SqlType> parameterTypes, List<Plan> definitionPlans, QueryExecutor executor) {
        this.definitionPlans = definitionPlans;
        this.command = command;
        this.stepQueries = command instanceof Command.CompoundWrite compound
                ? compound.steps().stream()
                        .map(step -> new CommandQueries(step.command(), parameterTypes, definitionPlans, executor))
                        .toList()
                : List.of();
        this.mainQuery = Suppliers.memoize(() -> executor.prepareQuery(
                command instanceof Write write
                        ? SourceOrder.numberChanges(write)
                        : Objects.requireNonNull(findMainPlan(command))));
        this.changesSettings = Suppliers.memoize(() -> callsFunction(Set.of("set_config", "setval")));
        this.readsStatementTime = Suppliers.memoize(() -> callsFunction(Set.of("statement_timestamp")));
        this.pointWrite = Suppliers.memoize(() -> command instanceof Write write
                ? PointWrite.prepareWrite(write, parameterTypes, executor)
                : Optional.empty());
    }

    public static List<Write> listWrites(Command command) {
        return command instanceof Command.CompoundWrite compound
                ? compound.steps().stream()
                        .flatMap(step -> Stream.ofNullable(findWrite(step.command())))
                        .toList()
                : Optional.ofNullable(findWrite(command)).map(List::of).orElse(List.of());
    }

    public static List<Plan> listPlans(Command command) {
        return command instanceof Command.CompoundWrite compound
                ? compound.steps().stream()
                        .map(Command.CompoundWrite.Step::getPlan)
                        .toList()
                : Stream.ofNullable(findMainPlan(command)).toList();
    }

    /** Returns the write that {@code command} runs, or null if it has none or is a compound write. */
    public static @Nullable Write findWrite(Command command) {
        return switch (command) {
            case Write write -> write;
            case Command.CreateTableAs create -> create.insert();
            case Command.CopyFrom copy -> copy.insert();
            case Command.RewriteTable rewrite -> rewrite.insert();
            case Command.Explain explain -> findWrite(explain.command());
            // No default, because privileges are derived from the result: a new kind of command must not compile
            // without a case.
            case AccessEdit _,
                    Command.Query _,
                    Command.LockingQuery _,
                    Command.CompoundWrite _,
                    Command.ChangeSchema _,
                    Command.CloneTable _,
                    Command.CopyTo _,
                    Command.Execute _,
                    Command.DeclareCursor _,
                    Command.Utility _ -> null;
        };
    }

    /** Returns the materialized view whose query {@code command} runs as a refresh, or null for any other command. */
    public static @Nullable TableDefinition findRefreshedView(Command command) {
        return switch (command) {
            case Command.RewriteTable(var _, Write insert) when insert.table().isMaterializedView() -> insert.table();
            case Command.Explain explain -> findRefreshedView(explain.command());
            default -> null;
        };
    }

    /** Returns the DDL that {@code command} applies, or null if it has none. */
    public static Command.@Nullable ChangeSchema findSchemaChange(Command command) {
        return switch (command) {
            case Command.ChangeSchema change -> change;
            case Command.CreateTableAs create -> create.create();
            case Command.CloneTable clone -> clone.change();
            case Command.RewriteTable rewrite -> rewrite.change();
            case Command.Explain explain -> findSchemaChange(explain.command());
            case AccessEdit _,
                    Command.Query _,
                    Command.LockingQuery _,
                    Command.CompoundWrite _,
                    Write _,
                    Command.CopyFrom _,
                    Command.CopyTo _,
                    Command.Execute _,
                    Command.DeclareCursor _,
                    Command.Utility _ -> null;
        };
    }

    /** Returns the plan that {@code command} executes, or null if it has none or is a compound write. */
    public static @Nullable Plan findMainPlan(Command command) {
        return switch (command) {
            case Command.Query query -> query.plan();
            case Command.LockingQuery query -> query.plan();
            case Command.CopyTo copy -> copy.query().plan();
            case Command.DeclareCursor cursor -> cursor.query().plan();
            case Command.Execute execute -> execute.arguments().plan();
            case Command.Explain explain -> findMainPlan(explain.command());
            default -> {
                Write write = findWrite(command);
                yield write == null ? null : write.changes();
            }
        };
    }

    /** Returns whether the commands are equal, apart from the id of a table that they create. */
    public static boolean areEquivalent(Command left, Command right) {
        Command.ChangeSchema leftChange = findSchemaChange(left);
        Command.ChangeSchema rightChange = findSchemaChange(right);
        if (leftChange == null || rightChange == null || left instanceof Command.RewriteTable) {
            return left.equals(right);
        }
        return removeNewTableIds(leftChange).equals(removeNewTableIds(rightChange))
                && leftChange.notices().equals(rightChange.notices())
                && Objects.equals(findMainPlan(left), findMainPlan(right))
                && !(left instanceof Command.CloneTable clone
                        && clone.sourceId() != ((Command.CloneTable) right).sourceId());
    }

    private static List<SchemaChange> removeNewTableIds(Command.ChangeSchema command) {
        return command.changes().stream()
                .map(change -> change instanceof SchemaChange.CreateRelation(TableDefinition table)
                        ? new SchemaChange.CreateRelation(table.withId(0))
                        : change)
                .toList();
    }

    /** Throws the error of a constant expression that fails. A success holds for every session. */
    public void checkConstants(SessionContext session) {
        if (!constantsAreChecked) {
            listPlans(command).forEach(plan -> ConstantChecker.checkPlan(plan, definitionPlans, session));
            constantsAreChecked = true;
        }
    }

    /** Throws the error of a cast of one of {@code parameters} that fails, whether or not a row would evaluate it. */
    void checkParameterCasts(List<@Nullable Object> parameters, ZoneId timeZone) {
        for (Expression.Cast cast : parameterCasts.get()) {
            Object value = parameters.get(((Expression.Parameter) cast.operand()).index());
            var _ = Casts.castValue(value, cast.operand().type(), cast.type(), cast.context(), timeZone);
        }
    }

    /** Returns whether no call on only {@code parameters} and constants fails, such as the check of an enum's label. */
    boolean acceptsParameterCalls(List<@Nullable Object> parameters) {
        return parameterCalls.get().stream()
                .map(call -> Expressions.rewrite(
                        call,
                        node -> node instanceof Expression.Parameter parameter
                                ? new Expression.Constant(parameter.type(), parameters.get(parameter.index()))
                                : node))
                .noneMatch(ConstantChecker::raisesError);
    }

    private List<Expression> listParameterCalls() {
        List<Expression> calls = new ArrayList<>();
        for (Plan plan : listPlans(command)) {
            var _ = Plans.rewriteExpressions(plan, expression -> {
                if (expression instanceof Expression.Call
                        && Expressions.anyMatch(expression, Expression.Parameter.class::isInstance)
                        && !Expressions.anyMatch(
                                expression,
                                node -> node instanceof Expression.Column || Expressions.getSubquery(node) != null)) {
                    calls.add(expression);
                }
                return expression;
            });
        }
        return calls;
    }

    private List<Expression.Cast> listParameterCasts() {
        List<Expression.Cast> casts = new ArrayList<>();
        for (Plan plan : listPlans(command)) {
            var _ = Plans.rewriteExpressions(plan, expression -> {
                if (expression instanceof Expression.Cast cast && cast.operand() instanceof Expression.Parameter) {
                    casts.add(cast);
                }
                return expression;
            });
        }
        return casts;
    }

    public boolean readsStatementTime() {
        return readsStatementTime.get();
    }

    /** Returns whether the command calls set_config or setval, whose effects outlast a discarded run. */
    public boolean changesSettings() {
        return changesSettings.get();
    }

    /** Returns whether {@link #findMainPlan} calls a scalar function with one of {@code names}. */
    public boolean callsFunction(Set<String> names) {
        return callsFunction(command, names);
    }

    public static boolean callsFunction(Command command, Set<String> names) {
        Predicate<Expression> isCall = part -> part instanceof Expression.Call call
                && names.contains(call.function().name());
        return listPlans(command).stream()
                .anyMatch(plan -> Plans.containsNode(
                        plan,
                        node -> Plans.getExpressions(node).stream()
                                .anyMatch(expression -> Expressions.anyMatch(expression, isCall))));
    }

    /** Returns the prepared form of {@link #findMainPlan}, or for a {@link Write} that of {@link SourceOrder#numberChanges}. */
    public PreparedQuery getMainQuery() {
        return mainQuery.get();
    }

    public CommandQueries getStepQueries(int stepIndex) {
        return stepQueries.get(stepIndex);
    }

    public Optional<PointWrite> findPointWrite() {
        return pointWrite.get();
    }

    /** Returns null if the command returns no rows. */
    public @Nullable List<ResultColumn> getResultColumns() {
        return switch (command) {
            case Command.Query query -> query.columns();
            case Command.LockingQuery query -> query.columns();
            case Command.CompoundWrite _ -> stepQueries.getLast().getResultColumns();
            case Write write -> write.returning().isEmpty() ? null : write.returning();
            case Command.Explain explain ->
                List.of(new ResultColumn("QUERY PLAN", explain.asJson() ? SqlType.JSON : SqlType.TEXT));
            default -> null;
        };
    }
}
