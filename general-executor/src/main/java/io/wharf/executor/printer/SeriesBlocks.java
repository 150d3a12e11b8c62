package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.printer.SelectBlock.Clause;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Prints a series of numerics or timestamps as the first value of each block, and then each block, so that it is streamed. */
final class SeriesBlocks {

    private final ExpressionPrinter expressions;
    private final SymbolAllocator symbols;

    SeriesBlocks(ExpressionPrinter expressions, SymbolAllocator symbols) {
        this.symbols = symbols;
        this.expressions = expressions;
    }

    static boolean isComputedInJava(Plan.TableFunction function) {
        return function.name().equals("generate_series")
                && List.of(TypeKind.NUMERIC, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)
                        .contains(function.outputs().getFirst().type().kind());
    }

    /** @param expandRows repeats each row of a block for each row of another function */
    SelectBlock expandSeries(
            SelectBlock input,
            Plan.TableFunction series,
            BiFunction<SelectBlock, Plan.TableFunction, SelectBlock> expandRows) {
        List<String> items = new ArrayList<>(List.of("*"));
        List<Expression> arguments = new ArrayList<>();
        for (Expression argument : series.arguments()) {
            if (argument instanceof Expression.Constant) {
                arguments.add(argument);
            } else {
                Symbol symbol = symbols.createSymbol(argument.type());
                items.add(expressions.printExpression(argument) + " AS " + ExpressionPrinter.printSymbol(symbol));
                arguments.add(new Expression.Column(symbol));
            }
        }
        List<Symbol> starts =
                series.getOutputTypes().stream().map(symbols::createSymbol).toList();
        SelectBlock blocks = expandRows.apply(
                items.size() == 1 ? input : input.addClause(Clause.SELECT, String.join(", ", items)),
                new Plan.TableFunction(
                        "wharf_series_block_starts", List.copyOf(arguments), series.withOrdinality(), starts));
        arguments.set(0, new Expression.Column(starts.getFirst()));
        List<Symbol> values = series.withOrdinality()
                ? List.of(series.outputs().getFirst(), symbols.createSymbol(SqlType.BIGINT))
                : series.outputs();
        SelectBlock rows = expandRows.apply(
                blocks, new Plan.TableFunction("wharf_series_block", arguments, series.withOrdinality(), values));
        return series.withOrdinality()
                ? rows.addClause(
                        Clause.SELECT,
                        "*, (%s - 1) * %d + %s AS %s"
                                .formatted(
                                        ExpressionPrinter.printSymbol(starts.getLast()),
                                        FunctionCatalog.SERIES_BLOCK_LENGTH,
                                        ExpressionPrinter.printSymbol(values.getLast()),
                                        ExpressionPrinter.printSymbol(
                                                series.outputs().getLast())))
                : rows;
    }
}
