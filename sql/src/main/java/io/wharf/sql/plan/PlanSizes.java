package io.wharf.sql.plan;

import io.wharf.data.ValueSizes;
import java.util.List;

/** Estimates the heap of a plan together with the operators that the executors compile from it. See journal/plan-sizes.md. */
public final class PlanSizes {
    private static final long BYTES_PER_NODE = 1536;
    private static final long BYTES_PER_OUTPUT = 80;
    private static final long BYTES_PER_EXPRESSION = 100;

    private long sizeBytes;

    private PlanSizes() {}

    public static long estimateSizeBytes(Plan plan) {
        PlanSizes sizes = new PlanSizes();
        Plans.forEachNode(plan, sizes::addNode);
        return sizes.sizeBytes + BYTES_PER_OUTPUT * plan.outputs().size();
    }

    public static long estimateSizeBytes(Expression expression) {
        PlanSizes sizes = new PlanSizes();
        Plans.forEachNode(new Plan.Values(List.of(), List.of(List.of(expression))), sizes::addNode);
        return sizes.sizeBytes - BYTES_PER_NODE;
    }

    private void addNode(Plan node) {
        sizeBytes += BYTES_PER_NODE;
        if (!(node instanceof Plan.PassThrough || node instanceof Plan.Join || node instanceof Plan.Project)) {
            sizeBytes += BYTES_PER_OUTPUT * node.outputs().size();
        }
        if (node instanceof Plan.Values values && values.rows() instanceof ConstantRows rows) {
            sizeBytes += rows.getBatch().getSizeBytes();
        }
        Plans.getExpressions(node).forEach(this::addExpression);
    }

    private void addExpression(Expression expression) {
        sizeBytes += BYTES_PER_EXPRESSION;
        if (expression instanceof Expression.Constant constant) {
            sizeBytes += ValueSizes.estimateSizeBytes(constant.value());
        }
        Expressions.getOperands(expression).forEach(this::addExpression);
    }
}
