package io.wharf.sql.binder;

import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A query whose final projection is still open, so that its consumer can cast the outputs without a further node.
 *
 * @param outputs expressions over {@code input}; a literal or parameter may still have the type UNKNOWN
 * @param domainIds see {@link DerivedDomains}; the outputs after its last element have no domain
 */
record BoundQuery(Plan input, List<String> names, List<Expression> outputs, List<Long> domainIds) {
    BoundQuery(Plan input, List<String> names, List<Expression> outputs) {
        this(input, names, outputs, List.of());
    }

    static BoundQuery of(Plan plan, List<String> names) {
        return new BoundQuery(plan, names, Field.referenceSymbols(plan.outputs()));
    }

    BoundQuery withDomains(List<Long> newDomainIds) {
        return new BoundQuery(input, names, outputs, newDomainIds);
    }

    long getDomainId(int outputIndex) {
        return outputIndex < domainIds.size() ? domainIds.get(outputIndex) : 0;
    }

    /** Returns the plan of the query, in which untyped outputs are text. */
    Plan toPlan(BindContext context) {
        return Projection.projectOutputs(
                context,
                input,
                outputs.stream().map(context.getCoercions()::resolveUnknown).toList());
    }

    Command.Query toCommand(BindContext context) {
        Plan plan = toPlan(context);
        List<Symbol> symbols = plan.outputs();
        plan.getOutputTypes().forEach(context.getTextForms()::checkType);
        DeclaredTypes declaredTypes = DeclaredTypes.createForResult(context, plan);
        return new Command.Query(
                context.getTrailingSpaces().restoreSpaces(plan),
                IntStream.range(0, names.size())
                        .mapToObj(index -> ColumnSources.describeColumn(
                                        context, plan, symbols.get(index), names.get(index))
                                .withModifiers(declaredTypes.findModifiers(symbols.get(index))))
                        .toList());
    }

    /** Adds the typed outputs to {@code projection}, and returns the outputs as expressions over its result. */
    List<Expression> projectTypedOutputs(Projection projection) {
        return outputs.stream()
                .map(output -> Coercions.isUnknown(output) ? output : new Expression.Column(projection.add(output)))
                .toList();
    }
}
