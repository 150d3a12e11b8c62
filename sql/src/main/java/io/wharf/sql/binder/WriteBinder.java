package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.Privilege;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.binder.WriteTarget.RowChange;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.command.Write;
import io.wharf.sql.command.WriteKeys;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds INSERT, UPDATE, DELETE and MERGE to a {@link Write}. */
final class WriteBinder {
    /**
     * What one kind of statement contributes.
     *
     * @param query the result of {@link WriteTarget#projectChange}
     */
    record Operation(
            Write.Kind kind,
            Write.RepeatPolicy repeatPolicy,
            BoundQuery query,
            @Nullable WriteKeys keys,
            boolean replacesKeys,
            List<String> arbiterNames) {
        Operation(
                Write.Kind kind,
                Write.RepeatPolicy repeatPolicy,
                BoundQuery query,
                @Nullable WriteKeys keys,
                boolean replacesKeys) {
            this(kind, repeatPolicy, query, keys, replacesKeys, List.of());
        }
    }

    private WriteBinder() {}

    static Write bindWrite(BindContext context, WriteSyntax syntax) {
        return bindWrite(context, syntax, Scope.EMPTY);
    }

    static Write bindWrite(BindContext context, WriteSyntax syntax, Scope outer) {
        context.recordAbsentRows();
        CommonTables commonTables = new CommonTables(context, syntax.with(), outer);
        Scope scope = commonTables.getScope();
        WriteTarget target = new WriteTarget(
                        context,
                        context.getRelations()
                                .resolveWrittenTable(syntax.target().name()),
                        syntax.target().alias())
                .applyRowSecurity(syntax.target().name());
        Operation operation = switch (syntax.operation()) {
            case WriteSyntax.Insert insert ->
                new InsertBinder(context, target, scope).bindInsert(insert, syntax.returning());
            case WriteSyntax.Merge _
            when target.isPartition() -> throw WharfException.createUnsupported("MERGE into a partition");
            case WriteSyntax.Merge merge ->
                new MergeBinder(context, target, scope, merge).bindMerge(syntax.returning());
            case WriteSyntax.Update update ->
                bindUpdateOrDelete(context, target, scope, update, false, syntax.returning());
            case WriteSyntax.Delete delete ->
                bindUpdateOrDelete(
                        context,
                        target,
                        scope,
                        new WriteSyntax.Update(List.of(), delete.using(), delete.where()),
                        true,
                        syntax.returning());
        };
        recordUnreadTarget(context, target, syntax);
        return createWrite(context, target, operation, commonTables::attachTo);
    }

    /** MERGE, and ON CONFLICT with a target, always count as reads. */
    private static void recordUnreadTarget(BindContext context, WriteTarget target, WriteSyntax syntax) {
        WriteSyntax.Operation operation = syntax.operation();
        if (target.getPolicies().isRestricted()
                && !target.isRead()
                && !(operation instanceof WriteSyntax.Merge)
                && !(operation instanceof WriteSyntax.Insert insert
                        && insert.onConflict() != null
                        && (!insert.onConflict().keys().isEmpty()
                                || insert.onConflict().constraintName() != null))) {
            context.getUnreadTargetOffsets().add(syntax.target().name().offset());
        }
    }

    static Write bindTemplate(BindContext context, StatementSyntax.WriteTemplate template) {
        WriteSyntax syntax = template.write();
        if (!template.insertsRows()) {
            context.markAsSourceTemplate();
            return bindWrite(context, syntax);
        }
        // Only a statement that starts with INSERT has listed rows, so there is no WITH clause.
        context.recordAbsentRows();
        TableDefinition table =
                context.getRelations().resolveWrittenTable(syntax.target().name());
        WriteTarget target = new WriteTarget(context, table, syntax.target().alias())
                .applyRowSecurity(syntax.target().name());
        Operation operation = new InsertBinder(context, target, Scope.EMPTY)
                .bindTemplate((WriteSyntax.Insert) syntax.operation(), syntax.returning());
        recordUnreadTarget(context, target, syntax);
        return createWrite(context, target, operation, plan -> plan);
    }

    /** {@code addCommonTables} is applied to the plan of the changes. */
    static Write createWrite(
            BindContext context, WriteTarget target, Operation operation, UnaryOperator<Plan> addCommonTables) {
        TableDefinition table = target.getTable();
        context.recordWrittenTable(table);
        Plan changes = operation.query().toPlan(context);
        List<String> names = operation.query().names();
        List<Symbol> symbols = changes.outputs()
                .subList(
                        Write.FIRST_COLUMN_INDEX + table.columns().size(),
                        changes.outputs().size());
        symbols.subList(0, names.size())
                .forEach(symbol -> context.getTextForms().checkType(symbol.type()));
        DeclaredTypes declaredTypes = DeclaredTypes.createForResult(context, changes);
        List<ResultColumn> returning = IntStream.range(0, names.size())
                .mapToObj(index -> new ResultColumn(
                                names.get(index),
                                context.getOtherDatabases()
                                        .convertEnumToText(new Expression.Column(symbols.get(index)))
                                        .type())
                        .withModifiers(declaredTypes.findModifiers(symbols.get(index))))
                .toList();
        return new Write(
                operation.kind(),
                table,
                context.getTrailingSpaces().restoreSpaces(addCommonTables.apply(changes)),
                operation.repeatPolicy(),
                returning,
                operation.keys(),
                operation.replacesKeys(),
                operation.arbiterNames(),
                target.listInheritedColumnIndexes(),
                target.keepsUniqueKeys());
    }

    /** Binds {@code update}, which stands for a DELETE if {@code deletes}. */
    private static Operation bindUpdateOrDelete(
            BindContext context,
            WriteTarget target,
            Scope outer,
            WriteSyntax.Update update,
            boolean deletes,
            List<QuerySyntax.SelectItem> returning) {
        TableDefinition table = target.getTable();

        Plan.TableScan scan = context.createScan(table, true);
        List<Expression> oldRow = Field.referenceSymbols(scan.columns());
        FromBinder.Source others = new FromBinder(context, outer).bindTables(update.from());
        Scope scope = outer.createChild(target.nameRow(oldRow).concatenate(others.namespace()));
        Expression condition =
                new ExpressionBinder(context, scope, Clause.of("WHERE")).bindCondition(update.where(), "WHERE");
        List<Privilege> commands = target.listPolicyCommands(deletes ? Privilege.DELETE : Privilege.UPDATE);
        Plan visibleRows = target.getPolicies()
                .filterPartitionRows(
                        target.filterPartition(target.getPolicies().filterScan(scan, commands), oldRow),
                        oldRow,
                        commands);
        target.setNewRowTest(row -> target.getPolicies().testNewRow(commands, row));
        Plan rows = SelectBinder.createFilter(
                update.from().isEmpty() ? visibleRows : FromBinder.createCrossJoin(visibleRows, others.plan()),
                condition);
        List<Expression> newRow = target.bindUpdatedRow(
                update.assignments(), oldRow, new ExpressionBinder(context, scope, Clause.of("UPDATE")));
        target.setDomainTests(target.selectUpdateTests(update.assignments()));
        if (update.where() != null
                || IntStream.range(0, oldRow.size())
                        .anyMatch(index -> !newRow.get(index).equals(oldRow.get(index))
                                && !Expressions.getReferencedSymbols(newRow.get(index))
                                        .isEmpty())) {
            context.getRelations().recordScan(table);
        }
        RowChange change = new RowChange(
                rows,
                WriteTarget.getAddress(scan),
                deletes ? Expressions.FALSE : Expressions.TRUE,
                oldRow,
                deletes && returning.isEmpty() ? target.createNullRow() : newRow);
        List<Expression> key = KeyAnalysis.selectPrimaryKey(table, oldRow);
        WriteKeys keys = new WriteKeys(key, key, true, false);
        boolean keepsKey = KeyAnalysis.keepsPrimaryKey(table, oldRow, newRow, keys);
        if (!deletes) {
            target.recordUpdates(oldRow, List.of(newRow));
        }
        if (keepsKey && !deletes) {
            target.inheritColumns(index -> InheritedValues.removeOldValue(newRow.get(index), oldRow.get(index)));
        }
        return new Operation(
                deletes ? Write.Kind.DELETE : Write.Kind.UPDATE,
                update.from().isEmpty() ? Write.RepeatPolicy.FAIL : Write.RepeatPolicy.SKIP_REPEATED_ADDRESS,
                target.projectChange(
                        change, returning, outer, namespace -> namespace.concatenate(others.namespace()), null),
                keepsKey ? keys : null,
                keepsKey);
    }
}
