package io.wharf.engine.statement;

import io.wharf.data.SqlType;
import io.wharf.engine.api.SqlSession;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.ParsedStatement;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed statement with its most recent plans, which sessions share. A lookup takes no lock. */
public final class SharedStatement implements SqlSession.ParsedStatement {
    private static final int MAX_PLAN_COUNT = 8;

    private final ParsedStatement syntax;
    private final QueryExecutor executor;
    private final ReentrantLock bindLock = new ReentrantLock();
    private volatile List<BoundPlan> plans = List.of();

    public SharedStatement(ParsedStatement syntax, QueryExecutor executor) {
        this.syntax = syntax;
        this.executor = executor;
    }

    public String getText() {
        return syntax.getText();
    }

    public Command.@Nullable Utility findUtility() {
        return syntax.findUtility();
    }

    public List<String> getNotices() {
        return syntax.notices();
    }

    public boolean isDdl() {
        return syntax.syntax() instanceof SchemaSyntax;
    }

    /** Returns whether the statement is DDL that certainly has no parameter. */
    public boolean isPlainDdl() {
        return isDdl() && !getText().contains("$");
    }

    public boolean createsTemporaryRelation() {
        SchemaSyntax.NewRelation relation = findNewRelation();
        return relation != null && relation.isInTemporarySchema();
    }

    public boolean createsTableUntilCommit() {
        SchemaSyntax.NewRelation relation = findNewRelation();
        return relation != null && relation.dropOnCommit();
    }

    /** Returns the plan for {@code environment}. Of the sessions that miss at once, one binds and the rest wait. */
    public BoundPlan getPlan(BindEnvironment environment, List<SqlType> declaredTypes, SchemaHistory history) {
        BoundPlan plan = findPlan(environment, declaredTypes);
        if (plan != null) {
            return plan;
        }
        bindLock.lock();
        try {
            plan = findPlan(environment, declaredTypes);
            return plan != null ? plan : bindPlan(environment, List.copyOf(declaredTypes), history);
        } finally {
            bindLock.unlock();
        }
    }

    private SchemaSyntax.@Nullable NewRelation findNewRelation() {
        return switch (syntax.syntax()) {
            case SchemaSyntax.CreateTable create -> create.relation();
            case SchemaSyntax.CreateTableAs create -> create.relation();
            case SchemaSyntax.CloneTable clone -> clone.relation();
            case SchemaSyntax.CreateView create -> create.relation();
            default -> null;
        };
    }

    private @Nullable BoundPlan findPlan(BindEnvironment environment, List<SqlType> declaredTypes) {
        for (BoundPlan plan : plans) {
            if (plan.isValidFor(environment) && plan.getDeclaredTypes().equals(declaredTypes)) {
                return plan;
            }
        }
        return null;
    }

    private BoundPlan bindPlan(BindEnvironment environment, List<SqlType> declaredTypes, SchemaHistory history) {
        BoundStatement bound = Binder.bindStatement(syntax, environment, declaredTypes, history);
        BoundPlan plan = new BoundPlan(environment, declaredTypes, bound, findOrCreateQueries(bound));
        if (bound.cacheable()) {
            plans = Stream.concat(Stream.of(plan), plans.stream().limit(MAX_PLAN_COUNT - 1))
                    .toList();
        }
        return plan;
    }

    /** Keeps the prepared queries, and what the executor cached in them, across DDL on unrelated relations. */
    private CommandQueries findOrCreateQueries(BoundStatement bound) {
        for (BoundPlan plan : plans) {
            if (plan.getBoundStatement().parameterTypes().equals(bound.parameterTypes())
                    && plan.getCommand().equals(bound.command())) {
                return plan.getQueries();
            }
        }
        return new CommandQueries(bound.command(), bound.parameterTypes(), bound.definitionPlans(), executor);
    }
}
