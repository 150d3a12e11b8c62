package io.wharf.executor.local.operator;

import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Expression;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** The candidate pairs of a join, in the order of the left rows. */
record RowPairs(Rows left, Rows rightRows, IntArrayList leftIndexes, IntArrayList rightIndexes) {
    /** Returns the pairs for which {@code condition} is TRUE and, if {@code keepsUnmatched}, the left rows that are in none. */
    Rows joinRows(Expression condition, boolean keepsUnmatched, Execution execution) {
        Rows pairs = combineRows();
        return keepsUnmatched
                ? addUnmatched(Evaluator.findMatches(condition, pairs, execution))
                : Evaluator.filterRows(condition, pairs, execution);
    }

    /** Returns the indexes of the left rows that are in a pair for which {@code condition} is TRUE. */
    BitSet findMatchedRows(Expression condition, Execution execution) {
        BitSet matched = new BitSet(left.getRowCount());
        Evaluator.findMatches(condition, combineRows(), execution)
                .forEach(pairIndex -> matched.set(leftIndexes.getInt(pairIndex)));
        return matched;
    }

    private Rows combineRows() {
        return Rows.combineColumns(
                hasEachLeftRowOnce() ? left : left.selectRows(leftIndexes.elements(), leftIndexes.size()),
                rightRows.selectRows(rightIndexes.elements(), rightIndexes.size()));
    }

    private boolean hasEachLeftRowOnce() {
        int[] indexes = leftIndexes.elements();
        int differingBits = leftIndexes.size() ^ left.getRowCount();
        for (int index = leftIndexes.size() - 1; index >= 0; index--) {
            differingBits |= indexes[index] ^ index;
        }
        return differingBits == 0;
    }

    private Rows addUnmatched(IntArrayList matches) {
        IntArrayList outputLeft = new IntArrayList(left.getRowCount());
        IntArrayList outputMatches = new IntArrayList(left.getRowCount());
        int[] matchedRight = new int[matches.size()];
        int matchIndex = 0;
        for (int leftIndex = 0; leftIndex < left.getRowCount(); leftIndex++) {
            int firstMatchIndex = matchIndex;
            for (;
                    matchIndex < matches.size() && leftIndexes.getInt(matches.getInt(matchIndex)) == leftIndex;
                    matchIndex++) {
                matchedRight[matchIndex] = rightIndexes.getInt(matches.getInt(matchIndex));
                outputLeft.add(leftIndex);
                outputMatches.add(matchIndex);
            }
            if (matchIndex == firstMatchIndex) {
                outputLeft.add(leftIndex);
                outputMatches.add(-1);
            }
        }
        Rows outputRight = rightRows
                .selectRows(matchedRight, matchedRight.length)
                .gatherRows(outputMatches.elements(), outputMatches.size());
        return Rows.combineColumns(
                outputLeft.size() == left.getRowCount()
                        ? left
                        : left.selectRows(outputLeft.elements(), outputLeft.size()),
                outputRight);
    }
}
