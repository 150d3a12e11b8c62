package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Binds SELECT FOR UPDATE as one query that also outputs the row address of each locked table. */
final class RowLockBinder {
    private RowLockBinder() {}

    static Command bindLockingQuery(BindContext context, StatementSyntax.LockingQuery syntax) {
        List<TableDefinition> tables = new ArrayList<>();
        List<Symbol> addresses = new ArrayList<>();
        for (TableSyntax.NamedTable table : syntax.tables()) {
            Plan.TableScan scan = context.createScan(context.getRelations().resolveWrittenTable(table.name()), true);
            context.getLockedScans().put(table, scan);
            tables.add(scan.table());
            addresses.add(Objects.requireNonNull(scan.rowAddress()));
        }
        Command.Query query = Binder.bindQuery(context, syntax.query());
        for (Plan node = query.plan();
                !(node instanceof Plan.Join) && !Plans.getInputs(node).isEmpty();
                node = Plans.getInputs(node).getLast()) {
            if (node instanceof Plan.Aggregate || node instanceof Plan.Window) {
                throw createGroupingError();
            }
        }
        if (tables.isEmpty()) {
            return query;
        }
        List<Symbol> outputs = new ArrayList<>(query.plan().outputs());
        outputs.addAll(addresses);
        return new Command.LockingQuery(
                Projection.projectOutputs(
                        context, passAddresses(query.plan(), addresses), Field.referenceSymbols(outputs)),
                query.columns(),
                List.copyOf(tables));
    }

    private static WharfException createGroupingError() {
        return WharfException.createUnsupported("FOR UPDATE with grouping, aggregates or window functions");
    }

    /** Returns {@code node} with {@code addresses}, which its FROM clause produces, among its outputs. */
    private static Plan passAddresses(Plan node, List<Symbol> addresses) {
        if (node.outputs().containsAll(addresses)) {
            return node;
        }
        return switch (node) {
            case Plan.Aggregate _ -> throw createGroupingError();
            case Plan.With with -> new Plan.With(with.tables(), passAddresses(with.input(), addresses));
            // Above the FROM clause, the right input of a join is a set-returning call of the select list.
            case Plan.Join join ->
                new Plan.Join(
                        join.kind(),
                        passAddresses(join.left(), addresses),
                        join.right(),
                        join.condition(),
                        join.lateral(),
                        join.ordered());
            case Plan.Project project -> {
                List<Plan.Assignment> assignments = new ArrayList<>(project.assignments());
                assignments.addAll(Plans.passSymbols(addresses));
                yield new Plan.Project(passAddresses(project.input(), addresses), assignments);
            }
            default -> Plans.mapInputs(node, input -> passAddresses(input, addresses));
        };
    }
}
