package io.wharf.executor.point;

import com.google.common.collect.Streams;
import io.wharf.data.SqlType;
import io.wharf.executor.merge.KeyedWrite;
import io.wharf.executor.merge.KeyedWrite.Lookup;
import io.wharf.executor.merge.RowProgram;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query of a point write, split into the rows that it lists and what it does with each. The outputs of {@code
 * source} and {@code rowPlan} end with {@link #ROW_NUMBER} once {@link #numberRows} or {@link #readParametersFrom} has run.
 *
 * @param source does not depend on the snapshot
 * @param rowPlan filters and projections over the outputs of {@code source} and the target. Its own input is ignored
 * @param lookup null for a plain INSERT
 */
record PointWritePlan(Plan source, Plan rowPlan, @Nullable Lookup lookup) {
    /** Orders the changes as their source rows are. */
    static final Symbol ROW_NUMBER = new Symbol(1 << 30, SqlType.BIGINT);

    private static final int FIRST_PARAMETER_SYMBOL_ID = ROW_NUMBER.id() + 1;

    /** Unless {@code write} is a {@link KeyedWrite}, its whole query is the source. {@link RowCountBound} rejects one that reads a table. */
    static PointWritePlan analyzeWrite(Write write) {
        Plan changes = write.changes();
        KeyedWrite keyed = KeyedWrite.analyzePlan(changes, true);
        return keyed == null
                ? new PointWritePlan(changes, new Plan.InputRelation("source", changes.outputs()), null)
                : new PointWritePlan(keyed.source(), keyed.rowPlan(), keyed.lookup());
    }

    /** Returns whether {@link #readParametersFrom} applies. */
    boolean hasSingleRow() {
        return RowProgram.findInput(source) instanceof Plan.Values values
                && values.rows().size() == 1;
    }

    /** Returns whether {@link #numberListedRows} applies. */
    boolean hasListedRows() {
        return RowProgram.findInput(source) instanceof Plan.InputRelation input && input.hasListedRows();
    }

    /** Returns the plan of many executions of a template. Its listed rows end with the number of each. */
    PointWritePlan numberListedRows() {
        Plan.InputRelation input = (Plan.InputRelation) RowProgram.findInput(source);
        Plan rows = new Plan.InputRelation(
                input.name(),
                Stream.concat(input.outputs().stream(), Stream.of(ROW_NUMBER)).toList());
        return new PointWritePlan(
                passThrough(RowProgram.replaceInput(source, rows), List.of(ROW_NUMBER)),
                appendRowNumber(passThrough(rowPlan, List.of(ROW_NUMBER))),
                lookup);
    }

    /** Adds {@link #ROW_NUMBER} as a placeholder, which the reader of the source replaces. */
    PointWritePlan numberRows() {
        return new PointWritePlan(
                Plans.appendOutputs(
                        source, List.of(new Plan.Assignment(ROW_NUMBER, new Expression.Constant(SqlType.BIGINT, 0L)))),
                appendRowNumber(passThrough(rowPlan, List.of(ROW_NUMBER))),
                lookup);
    }

    /** Returns the plan of many executions. The relation {@code inputName} has the parameters and the number of each. */
    PointWritePlan readParametersFrom(String inputName, List<SqlType> parameterTypes) {
        List<Symbol> symbols = new ArrayList<>();
        parameterTypes.forEach(type -> symbols.add(new Symbol(FIRST_PARAMETER_SYMBOL_ID + symbols.size(), type)));
        symbols.add(ROW_NUMBER);
        UnaryOperator<Expression> rule = node -> node instanceof Expression.Parameter parameter
                ? new Expression.Column(symbols.get(parameter.index()))
                : node;
        Plan.Values values = (Plan.Values) RowProgram.findInput(source);
        Plan rows = new Plan.Project(
                new Plan.InputRelation(inputName, symbols),
                Streams.zip(values.outputs().stream(), values.rows().getFirst().stream(), Plan.Assignment::new)
                        .toList());
        return new PointWritePlan(
                Plans.rewriteExpressions(passThrough(RowProgram.replaceInput(source, rows), symbols), rule),
                Plans.rewriteExpressions(appendRowNumber(passThrough(rowPlan, symbols)), rule),
                lookup == null
                        ? null
                        : new Lookup(
                                lookup.target(),
                                lookup.keys().stream()
                                        .map(key -> Expressions.rewrite(key, rule))
                                        .toList(),
                                Expressions.rewrite(lookup.residual(), rule),
                                lookup.inner()));
    }

    private Plan appendRowNumber(Plan extendedRowPlan) {
        return Plans.selectOutputs(
                extendedRowPlan,
                Stream.concat(rowPlan.outputs().stream(), Stream.of(ROW_NUMBER)).toList());
    }

    /** Makes each projection at the top of {@code plan} pass {@code symbols} on. */
    private static Plan passThrough(Plan plan, List<Symbol> symbols) {
        return switch (plan) {
            case Plan.Filter filter -> new Plan.Filter(passThrough(filter.input(), symbols), filter.condition());
            case Plan.Project project ->
                new Plan.Project(
                        passThrough(project.input(), symbols),
                        Stream.concat(project.assignments().stream(), Plans.passSymbols(symbols).stream())
                                .toList());
            default -> plan;
        };
    }
}
