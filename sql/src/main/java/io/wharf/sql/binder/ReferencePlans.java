package io.wharf.sql.binder;

import com.google.common.collect.Streams;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.TableReference;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The plans that find and change the child rows of some keys of a parent. The keys are the input relation {@link #INPUT_NAME}. As in
 * PostgreSQL, the plans need no privilege, and row security does not apply to them.
 */
public final class ReferencePlans {
    public static final String INPUT_NAME = "parent_keys";

    private final BindContext context;
    private final TableReference reference;
    private final Plan.TableScan scan;
    private final List<Symbol> oldKey;

    public ReferencePlans(SchemaCatalog catalog, TableReference reference) {
        this.context = Binder.createContext(new BindEnvironment(catalog, "", List.of(), ZoneOffset.UTC));
        this.reference = reference;
        this.scan = context.createScan(reference.child(), true);
        this.oldKey = context.createSymbols(reference.getParentTypes());
    }

    /** Returns a query for one of the keys that a child row has. */
    public Plan createSearch() {
        return new Plan.Limit(
                Projection.projectOutputs(context, joinKeys(oldKey), Field.referenceSymbols(oldKey)),
                new Expression.Constant(SqlType.BIGINT, 1L),
                Coercions.createNull(SqlType.BIGINT));
    }

    /** Returns the write of ON UPDATE or ON DELETE. For ON UPDATE, each input row has the old key and then the new one. */
    public Write createAction(boolean isUpdate) {
        ForeignKey key = reference.key();
        ForeignKey.Action action = isUpdate ? key.onUpdate() : key.onDelete();
        boolean deletes = !isUpdate && action == ForeignKey.Action.CASCADE;
        List<Symbol> newKey = isUpdate ? context.createSymbols(reference.getParentTypes()) : List.of();
        WriteTarget target = new WriteTarget(context, reference.child(), null);
        List<Expression> oldRow = Field.referenceSymbols(scan.columns());
        List<Expression> newRow = new ArrayList<>(deletes ? target.createNullRow() : oldRow);
        for (int columnId : deletes
                ? List.<Integer>of()
                : isUpdate || key.resetColumnIds().isEmpty() ? key.columnIds() : key.resetColumnIds()) {
            ColumnDefinition column = reference.child().getColumnById(columnId);
            int index = reference.child().columns().indexOf(column);
            newRow.set(
                    index,
                    switch (action) {
                        case SET_NULL -> Coercions.createNull(column.type());
                        case SET_DEFAULT -> target.bindDefault(index);
                        default ->
                            context.getCoercions()
                                    .coerceToColumn(
                                            new Expression.Column(
                                                    newKey.get(key.columnIds().indexOf(columnId))),
                                            column,
                                            BindContext.NO_OFFSET);
                    });
        }
        WriteTarget.RowChange change = new WriteTarget.RowChange(
                joinKeys(Stream.concat(oldKey.stream(), newKey.stream()).toList()),
                WriteTarget.getAddress(scan),
                deletes ? Expressions.FALSE : Expressions.TRUE,
                oldRow,
                newRow);
        return WriteBinder.createWrite(
                context,
                target,
                new WriteBinder.Operation(
                        deletes ? Write.Kind.DELETE : Write.Kind.UPDATE,
                        Write.RepeatPolicy.SKIP_REPEATED_ADDRESS,
                        target.projectChange(change, List.of(), Scope.EMPTY, UnaryOperator.identity(), null),
                        null,
                        false),
                UnaryOperator.identity());
    }

    private Plan joinKeys(List<Symbol> inputSymbols) {
        List<Expression> equalities = Streams.zip(
                        reference.getChildColumns().stream(),
                        oldKey.stream(),
                        (column, symbol) -> new Comparisons(context)
                                .compareValues(
                                        "=",
                                        new Expression.Column(scan.columns()
                                                .get(reference.child().columns().indexOf(column))),
                                        new Expression.Column(symbol)))
                .toList();
        return new Plan.Join(
                Plan.JoinKind.INNER,
                scan,
                new Plan.InputRelation(INPUT_NAME, inputSymbols),
                Expressions.combineConjuncts(equalities),
                false);
    }
}
