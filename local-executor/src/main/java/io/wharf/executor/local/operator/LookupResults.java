package io.wharf.executor.local.operator;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps the first rows that a join has looked up for each key, because another run of its input may break ties differently. */
final class LookupResults {
    private final List<Expression> keys;
    private final GroupTable knownKeys;
    private final List<RowBatch> batches = new ArrayList<>();
    private List<Symbol> symbols = List.of();

    LookupResults(List<Expression> keys) {
        this.keys = keys;
        this.knownKeys = new GroupTable(keys.stream().map(Expression::type).toList());
    }

    /** Keeps the {@code rows} of those {@code lookupKeys} that are new, and returns the rows of all known keys. */
    Rows addLookup(GroupTable lookupKeys, Rows rows, List<Symbol> outputs, Execution execution) {
        symbols = outputs;
        Rows requestedRows = selectRows(rows, lookupKeys, true, execution);
        batches.add(selectRows(requestedRows, knownKeys, false, execution).getColumns(symbols));
        knownKeys.addGroups(lookupKeys.getKeys());
        return concatenateBatches(batches);
    }

    /** Returns {@code allRows}, with the kept rows instead of their own for each known key. */
    Rows replaceKnownKeys(Rows allRows, Execution execution) {
        if (batches.isEmpty()) {
            return allRows;
        }
        List<RowBatch> combined = new ArrayList<>(batches);
        combined.add(selectRows(allRows, knownKeys, false, execution).getColumns(symbols));
        return concatenateBatches(combined);
    }

    private Rows selectRows(Rows rows, GroupTable keySet, boolean isMember, Execution execution) {
        int[] groupIds = keySet.findGroups(Evaluator.evaluateVectors(keys, rows, execution));
        int[] indexes = IntStream.range(0, groupIds.length)
                .filter(index -> (groupIds[index] != GroupTable.ABSENT) == isMember)
                .toArray();
        return rows.selectRows(indexes, indexes.length);
    }

    private Rows concatenateBatches(List<RowBatch> parts) {
        return Rows.of(
                symbols, RowBatch.concatenate(symbols.stream().map(Symbol::type).toList(), parts));
    }
}
