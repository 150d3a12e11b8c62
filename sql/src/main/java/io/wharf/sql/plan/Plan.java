package io.wharf.sql.plan;

import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A typed relational operator tree: the only form in which a query reaches an executor. The row order that a {@link
 * Sort} establishes holds through the {@link Project}, {@link Limit} and {@link With} nodes above it.
 */
public sealed interface Plan {
    List<Symbol> outputs();

    default List<SqlType> getOutputTypes() {
        return outputs().stream().map(Symbol::type).toList();
    }

    private static List<Symbol> concatenate(List<Symbol> first, Stream<Symbol> second) {
        return Stream.concat(first.stream(), second).toList();
    }

    /** A node whose outputs are those of its input. */
    sealed interface PassThrough extends Plan {
        Plan input();

        @Override
        default List<Symbol> outputs() {
            return input().outputs();
        }
    }

    /**
     * The live rows of a table.
     *
     * @param columns one symbol for each column of {@code table}
     * @param rowAddress if present, a bigint that locates the row in the statement's snapshot
     */
    record TableScan(
            TableDefinition table,
            List<Symbol> columns,
            @Nullable Symbol rowAddress) implements Plan {
        @Override
        public List<Symbol> outputs() {
            return concatenate(columns, Stream.ofNullable(rowAddress));
        }
    }

    /** Rows that the caller supplies by {@code name} at execution time, such as a system view. */
    record InputRelation(String name, List<Symbol> outputs) implements Plan {
        /** The name of the rows that the text and the parameters of a write list. They are the same in each run of an execution. */
        public static final String LISTED_ROWS_NAME = "listed_rows";

        public boolean hasListedRows() {
            return name.equals(LISTED_ROWS_NAME);
        }
    }

    /** A SELECT without FROM reads one row with no outputs. */
    record Values(List<Symbol> outputs, List<List<Expression>> rows) implements Plan {}

    /** A set-returning function; {@code unnest} takes several arrays, and pads the shorter ones with NULL. With {@code withOrdinality}, the last output is the 1-based row number. */
    record TableFunction(String name, List<Expression> arguments, boolean withOrdinality, List<Symbol> outputs)
            implements Plan {
        /** Returns, for each output but the row number, the expression that computes the array of its values. */
        public List<Expression> listColumnArrays() {
            if (name.equals("unnest")) {
                return arguments;
            }
            return FunctionCatalog.resolveTableFunction(
                            name, arguments.stream().map(Expression::type).toList())
                    .columns()
                    .stream()
                    .limit(outputs.size() - (withOrdinality ? 1L : 0L))
                    .<Expression>map(column -> new Expression.Call(column.values(), arguments))
                    .toList();
        }
    }

    record Filter(Plan input, Expression condition) implements PassThrough {}

    /**
     * Hides the rows that {@code input} reads but does not return. An expression above this node is evaluated on such a row only if
     * it {@linkplain Fallibility#isLeakproof is leakproof}, or if its errors are discarded.
     */
    record SecurityBarrier(Plan input) implements PassThrough {}

    record Assignment(Symbol symbol, Expression expression) {}

    /** An assignment may pass an input symbol on under the same symbol. */
    record Project(Plan input, List<Assignment> assignments) implements Plan {
        @Override
        public List<Symbol> outputs() {
            return assignments.stream().map(Assignment::symbol).toList();
        }

        public Map<Symbol, Expression> indexDefinitions() {
            Map<Symbol, Expression> definitions = new HashMap<>();
            assignments.forEach(assignment -> definitions.put(assignment.symbol(), assignment.expression()));
            return definitions;
        }
    }

    enum JoinKind {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    /**
     * A cross join is INNER on TRUE.
     *
     * @param lateral whether {@code right} may refer to the outputs of {@code left}
     * @param ordered whether rows with equal join keys keep their order in {@code left}, which an upsert needs
     */
    record Join(JoinKind kind, Plan left, Plan right, Expression condition, boolean lateral, boolean ordered)
            implements Plan {
        public Join(JoinKind kind, Plan left, Plan right, Expression condition, boolean lateral) {
            this(kind, left, right, condition, lateral, false);
        }

        @Override
        public List<Symbol> outputs() {
            return concatenate(left.outputs(), right.outputs().stream());
        }
    }

    /** {@code GROUPING(...)} is a call of the function named {@code grouping}. */
    record AggregateCall(
            Symbol symbol,
            AggregateFunction function,
            List<Symbol> arguments,
            boolean distinct,
            @Nullable Symbol filter,
            List<SortKey> orderBy) {}

    /** {@code groupingSets} holds subsets of {@code keys}; a plain GROUP BY has the single set {@code keys}. */
    record Aggregate(Plan input, List<Symbol> keys, List<List<Symbol>> groupingSets, List<AggregateCall> calls)
            implements Plan {
        @Override
        public List<Symbol> outputs() {
            return concatenate(keys, calls.stream().map(AggregateCall::symbol));
        }
    }

    record Window(Plan input, List<WindowCall> calls) implements Plan {
        @Override
        public List<Symbol> outputs() {
            return concatenate(input.outputs(), calls.stream().map(WindowCall::symbol));
        }
    }

    record Sort(Plan input, List<SortKey> keys) implements PassThrough {}

    /** {@code count} and {@code offset} are bigints; NULL means no limit and no offset. */
    record Limit(Plan input, Expression count, Expression offset) implements PassThrough {}

    /** Keeps the first row, by {@code orderBy}, for each value of {@code keys}. Plain DISTINCT is an {@link Aggregate}. */
    record DistinctOn(Plan input, List<Symbol> keys, List<SortKey> orderBy) implements PassThrough {}

    enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    /** Both inputs have exactly the types of {@code outputs}. */
    record SetOperation(SetOperator operator, boolean all, Plan left, Plan right, List<Symbol> outputs)
            implements Plan {}

    /** If {@code recursive}, {@code query} is a UNION whose right input refers to {@code id}. */
    record CommonTable(int id, Plan query, boolean recursive) {}

    /** Evaluates each table once. The binder inlines a common table that is not recursive and is used once. */
    record With(List<CommonTable> tables, Plan input) implements PassThrough {}

    record CommonTableScan(int id, List<Symbol> outputs) implements Plan {}
}
