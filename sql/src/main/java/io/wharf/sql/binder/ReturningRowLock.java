package io.wharf.sql.binder;

import io.wharf.data.SqlType;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Converts a SELECT FOR UPDATE of one table to an unchanged write whose RETURNING rows are the result of the query. */
final class ReturningRowLock {
    private ReturningRowLock() {}

    /**
     * Returns empty if each run of {@code query} selects the same table rows, or if a table row can yield several result rows.
     *
     * @param isLimited whether {@code query} has LIMIT or OFFSET, so that its sort keys also select rows
     */
    static Optional<Write> tryCreateWrite(BindContext context, Command.Query query, boolean isLimited) {
        boolean isRepeatable = true;
        Plan node = query.plan();
        while (node instanceof Plan.Project || node instanceof Plan.PassThrough) {
            if (node instanceof Plan.With with) {
                isRepeatable &= with.tables().stream().allMatch(table -> Determinism.isRepeatable(table.query()));
            } else if (isLimited || node instanceof Plan.Filter) {
                isRepeatable &= Plans.getExpressions(node).stream().allMatch(Determinism::isRepeatable);
            }
            node = Plans.getInputs(node).getLast();
        }
        if (isRepeatable || !(node instanceof Plan.TableScan original)) {
            return Optional.empty();
        }
        Plan.TableScan scan =
                new Plan.TableScan(original.table(), original.columns(), context.createSymbol(SqlType.BIGINT));
        List<Expression> outputs = new ArrayList<>(List.of(WriteTarget.getAddress(scan), Expressions.TRUE));
        outputs.addAll(Field.referenceSymbols(scan.columns()));
        outputs.addAll(Field.referenceSymbols(query.plan().outputs()));
        Plan changes = Projection.projectOutputs(context, passScanOutputs(query.plan(), scan), outputs);
        return Optional.of(new Write(
                Write.Kind.UPDATE, scan.table(), changes, Write.RepeatPolicy.FAIL, query.columns(), null, false));
    }

    /** Returns {@code node} with {@code scan} as its leaf, and with the outputs of {@code scan} among its own. */
    private static Plan passScanOutputs(Plan node, Plan.TableScan scan) {
        return switch (node) {
            case Plan.TableScan _ -> scan;
            case Plan.With with -> new Plan.With(with.tables(), passScanOutputs(with.input(), scan));
            case Plan.Project project -> {
                List<Symbol> missingSymbols = new ArrayList<>(scan.outputs());
                missingSymbols.removeAll(project.outputs());
                List<Plan.Assignment> assignments = new ArrayList<>(project.assignments());
                assignments.addAll(Plans.passSymbols(missingSymbols));
                yield new Plan.Project(passScanOutputs(project.input(), scan), assignments);
            }
            default -> Plans.mapInputs(node, input -> passScanOutputs(input, scan));
        };
    }
}
