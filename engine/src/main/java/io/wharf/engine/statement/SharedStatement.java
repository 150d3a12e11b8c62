package io.wharf.engine.statement;

import com.google.common.base.Suppliers;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.engine.api.SqlSession;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.ExtractedLiterals;
import io.wharf.sql.parser.NormalizedText;
import io.wharf.sql.parser.ParsedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed statement. While it is in the {@link StatementCache}, it keeps its most recent plans, which sessions share. A lookup takes no lock. */
public final class SharedStatement implements SqlSession.ParsedStatement {
    private static final int MIN_KEPT_PLAN_COUNT = 8;

    /** Drivers declare the type of a NULL or an integer by its value, so a statement can need many plans in one environment. */
    private static final int MAX_PLAN_COUNT = 128;

    private static final long MAX_PLAN_BYTES = 4 << 20;
    private static final long BYTES_PER_STATEMENT = 1024;
    private static final long BYTES_PER_CHARACTER = 24;

    private final ParsedStatement syntax;
    private final QueryExecutor executor;
    private final Supplier<Optional<ExtractedLiterals>> literals;
    private final ReentrantLock bindLock = new ReentrantLock();
    private volatile List<BoundPlan> plans = List.of();

    /** Receives each change of the size of {@link #plans} in bytes. Null unless the statement is cached. */
    private volatile @Nullable LongConsumer sizeListener;

    private @Nullable SharedStatement uncommented;
    private @Nullable String normalizedText;

    public SharedStatement(ParsedStatement syntax, QueryExecutor executor) {
        this.syntax = syntax;
        this.executor = executor;
        this.literals = Suppliers.memoize(() -> Optional.ofNullable(ExtractedLiterals.tryExtract(syntax)));
    }

    public String getText() {
        return syntax.getText();
    }

    /** See {@link NormalizedText}. */
    public String getNormalizedText() {
        String text = uncommented != null ? uncommented.getNormalizedText() : normalizedText;
        if (text == null) {
            text = NormalizedText.normalizeStatement(syntax);
            normalizedText = text;
        }
        return text;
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

    /** Returns the heap of the text and the syntax tree. */
    public long estimateSyntaxBytes() {
        return BYTES_PER_STATEMENT + BYTES_PER_CHARACTER * (syntax.endOffset() - syntax.startOffset());
    }

    ParsedStatement getSyntax() {
        return syntax;
    }

    /** Makes this uncached statement use the plans of {@code statement}, whose source is this one's text without the comments around it. */
    void sharePlansOf(SharedStatement statement) {
        uncommented = statement;
    }

    @Nullable
    ExtractedLiterals findLiterals() {
        return literals.get().orElse(null);
    }

    boolean isCached() {
        return sizeListener != null || (uncommented != null && uncommented.isCached());
    }

    void startCaching(LongConsumer listener) {
        sizeListener = listener;
    }

    /** Drops the plans, which no budget counts after an eviction. Prepared statements keep their own. */
    void stopCaching() {
        sizeListener = null;
        plans = List.of();
    }

    /**
     * Returns the plan for {@code environment}. Of the sessions that miss at once, one binds and the rest wait.
     *
     * @param stalePlan the caller's previous plan, if it has one
     */
    BoundPlan getPlan(
            BindEnvironment environment,
            List<SqlType> declaredTypes,
            SchemaHistory history,
            @Nullable BoundPlan stalePlan) {
        if (uncommented != null) {
            try {
                return uncommented.getPlan(environment, declaredTypes, history, stalePlan);
            } catch (WharfException e) {
                throw e.getPosition() == 0
                        ? e
                        : e.withPosition(e.getPosition() + syntax.source().codePointCount(0, syntax.startOffset()));
            }
        }
        BoundPlan plan = findPlan(environment, declaredTypes, history);
        if (plan != null) {
            return plan;
        }
        bindLock.lock();
        try {
            plan = findPlan(environment, declaredTypes, history);
            if (plan == null) {
                plan = bindPlan(environment, List.copyOf(declaredTypes), history, stalePlan);
                cachePlan(plan, environment, history);
            }
            return plan;
        } finally {
            bindLock.unlock();
        }
    }

    private SchemaSyntax.@Nullable NewRelation findNewRelation() {
        return switch (syntax.syntax()) {
            case SchemaSyntax.CreateTable create -> create.relation();
            case SchemaSyntax.CreateTableAs create -> create.relation();
            case SchemaSyntax.CloneTable clone -> clone.relation();
            case SchemaSyntax.CreateSequence create -> create.relation();
            case SchemaSyntax.CreateView create -> create.relation();
            default -> null;
        };
    }

    private @Nullable BoundPlan findPlan(
            BindEnvironment environment, List<SqlType> declaredTypes, SchemaHistory history) {
        for (BoundPlan plan : plans) {
            if (plan.getDeclaredTypes().equals(declaredTypes) && plan.isValidFor(environment, history)) {
                return plan;
            }
        }
        return null;
    }

    private BoundPlan bindPlan(
            BindEnvironment environment,
            List<SqlType> declaredTypes,
            SchemaHistory history,
            @Nullable BoundPlan stalePlan) {
        BoundStatement bound = Binder.bindStatement(syntax, environment, declaredTypes, history);
        // The prepared queries, and what the executor cached in them, outlast DDL on unrelated relations.
        CommandQueries queries = Stream.concat(plans.stream(), Stream.ofNullable(stalePlan))
                .filter(plan -> plan.getBoundStatement().parameterTypes().equals(bound.parameterTypes())
                        && plan.getCommand().equals(bound.command()))
                .map(BoundPlan::getQueries)
                .findFirst()
                .orElseGet(() ->
                        new CommandQueries(bound.command(), bound.parameterTypes(), bound.definitionPlans(), executor));
        return new BoundPlan(environment, declaredTypes, bound, queries);
    }

    private void cachePlan(BoundPlan plan, BindEnvironment environment, SchemaHistory history) {
        LongConsumer listener = sizeListener;
        if (listener == null || !plan.getBoundStatement().cacheable()) {
            return;
        }
        List<BoundPlan> keptPlans = new ArrayList<>(List.of(plan));
        long addedBytes = plan.estimateSizeBytes();
        long totalBytes = addedBytes;
        for (BoundPlan oldPlan : plans) {
            totalBytes += oldPlan.estimateSizeBytes();
            if (keptPlans.size() < MIN_KEPT_PLAN_COUNT
                    || (keptPlans.size() < MAX_PLAN_COUNT
                            && totalBytes <= MAX_PLAN_BYTES
                            && oldPlan.isValidFor(environment, history))) {
                keptPlans.add(oldPlan);
            } else {
                addedBytes -= oldPlan.estimateSizeBytes();
            }
        }
        plans = keptPlans;
        listener.accept(addedBytes);
        if (sizeListener == null) {
            // An eviction does not take the lock.
            stopCaching();
        }
    }
}
