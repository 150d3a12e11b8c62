package io.wharf.executor.local.projection;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** Collects the columns of a table or its projection that expressions over an {@link EntryPipeline} read. */
final class SourceColumns {
    private final EntryPipeline pipeline;
    private final boolean findsTimeSteps;
    private final Set<Symbol> visitedSymbols = new HashSet<>();
    private final Set<Symbol> symbols = new LinkedHashSet<>();
    private final Set<TimeStep> timeSteps = new LinkedHashSet<>();

    /** If {@code findsTimeSteps}, a {@link TimeStep} does not count as a read of the time column. */
    SourceColumns(EntryPipeline pipeline, boolean findsTimeSteps) {
        this.pipeline = pipeline;
        this.findsTimeSteps = findsTimeSteps;
    }

    void addSymbol(Symbol symbol) {
        addExpression(new Expression.Column(symbol));
    }

    void addExpression(Expression expression) {
        TimeStep step = findsTimeSteps ? TimeStep.findStep(expression, pipeline) : null;
        if (step != null) {
            timeSteps.add(step);
        } else if (expression instanceof Expression.Column(Symbol symbol)) {
            Expression definition = pipeline.findDefinition(symbol);
            if (definition != null && visitedSymbols.add(symbol)) {
                addExpression(definition);
            } else if (pipeline.isSource(symbol)) {
                symbols.add(symbol);
            }
        } else {
            Expressions.getOperands(expression).forEach(this::addExpression);
            Plan subquery = Expressions.getSubquery(expression);
            if (subquery != null) {
                Plans.getFreeSymbols(subquery).forEach(this::addSymbol);
            }
        }
    }

    Set<Symbol> getSymbols() {
        return symbols;
    }

    Set<TimeStep> getTimeSteps() {
        return timeSteps;
    }
}
