package io.wharf.executor.printer;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the unconstrained numerics that a query computes for its result out of DuckDB as text, because DuckDB's form
 * of them has a limited number of digits.
 */
public final class ExactOutputs {
    private final Plan plan;
    private final List<SqlType> resultTypes;

    public ExactOutputs(Plan query) {
        Plan original = WideAverages.rewritePlan(query);
        resultTypes = original.getOutputTypes();
        Plan rewritten = original;
        SymbolAllocator symbols = SymbolAllocator.startAfter(original);
        List<Plan.Assignment> assignments = new ArrayList<>();
        for (Symbol output : original.outputs()) {
            Symbol text = symbols.createSymbol(SqlType.TEXT);
            Plan extended = NumericTypes.isUnconstrained(output.type()) ? addTextOutput(rewritten, output, text) : null;
            rewritten = Objects.requireNonNullElse(extended, rewritten);
            Symbol selected = extended == null ? output : text;
            assignments.add(new Plan.Assignment(selected, new Expression.Column(selected)));
        }
        Plan projected = new Plan.Project(rewritten, assignments);
        plan = projected.getOutputTypes().equals(resultTypes) ? original : projected;
    }

    /** Returns the plan to run, whose rows {@link #restoreBatch} converts to those of the original. */
    public Plan getPlan() {
        return plan;
    }

    public RowBatch restoreBatch(RowBatch batch) {
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            if (columns.get(columnIndex) instanceof BytesVector texts
                    && resultTypes.get(columnIndex).kind() == TypeKind.NUMERIC) {
                VectorBuilder numerics = new VectorBuilder(SqlType.NUMERIC, texts.size());
                for (int index = 0; index < texts.size(); index++) {
                    numerics.appendValue(texts.getValue(index) instanceof String text ? new BigDecimal(text) : null);
                }
                columns.set(columnIndex, numerics.build());
            }
        }
        return new RowBatch(columns, batch.rowCount());
    }

    /** Returns {@code plan} with the text of {@code numeric} as a further output, or null if it does not compute it last. */
    private static @Nullable Plan addTextOutput(Plan plan, Symbol numeric, Symbol text) {
        if (plan instanceof Plan.With with) {
            Plan input = addTextOutput(with.input(), numeric, text);
            return input == null ? null : new Plan.With(with.tables(), input);
        }
        if (plan instanceof Plan.PassThrough node) {
            Plan input = addTextOutput(node.input(), numeric, text);
            return input == null ? null : Plans.mapInputs(plan, _ -> input);
        }
        if (!(plan instanceof Plan.Project project)) {
            return null;
        }
        Expression expression =
                project.assignments().get(project.outputs().indexOf(numeric)).expression();
        if (expression instanceof Expression.Column column) {
            Plan input = project.input().outputs().contains(column.symbol())
                    ? addTextOutput(project.input(), column.symbol(), text)
                    : null;
            return input == null ? null : addAssignment(project, input, text, new Expression.Column(text));
        }
        boolean isRepeatable = !Plans.isVolatile(new Plan.Values(List.of(numeric), List.of(List.of(expression))));
        return isRepeatable ? addAssignment(project, project.input(), text, convertToText(expression)) : null;
    }

    private static Plan addAssignment(Plan.Project project, Plan input, Symbol symbol, Expression expression) {
        return new Plan.Project(
                input,
                Stream.concat(project.assignments().stream(), Stream.of(new Plan.Assignment(symbol, expression)))
                        .toList());
    }

    /** Converts inside the branches of a conditional, so that each conversion joins the Java call that feeds it. */
    private static Expression convertToText(Expression numeric) {
        return switch (numeric) {
            case Expression.Case conditional ->
                new Expression.Case(
                        SqlType.TEXT,
                        conditional.whens().stream()
                                .map(when -> new Expression.When(when.condition(), convertToText(when.result())))
                                .toList(),
                        convertToText(conditional.otherwise()));
            case Expression.Coalesce coalesce ->
                new Expression.Coalesce(
                        SqlType.TEXT,
                        coalesce.operands().stream()
                                .map(ExactOutputs::convertToText)
                                .toList());
            default -> new Expression.Cast(SqlType.TEXT, numeric, CastContext.EXPLICIT);
        };
    }
}
