package io.wharf.executor.local.operator;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.WindowCall;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The partitions and peer groups of rows that are sorted for a window. Ends are exclusive. */
final class WindowOrder {
    /** For each row, the bounds of the run of adjacent rows whose keys equal its own. */
    @SuppressWarnings("ArrayRecordComponent") // Runs are never compared.
    record Runs(int[] starts, int[] ends) {}

    private final WindowCall call;
    private final Runs partitions;
    private final Runs peers;

    WindowOrder(Rows sortedRows, WindowCall call) {
        this.call = call;
        this.partitions = findRuns(sortedRows.getColumns(call.partitionBy()));
        this.peers = findRuns(sortedRows.getColumns(
                listSortKeys(call).stream().map(SortKey::symbol).toList()));
    }

    static List<SortKey> listSortKeys(WindowCall call) {
        return Stream.concat(
                        call.partitionBy().stream().map(symbol -> new SortKey(symbol, false, false)),
                        call.orderBy().stream())
                .toList();
    }

    boolean servesCall(WindowCall other) {
        return call.partitionBy().equals(other.partitionBy()) && call.orderBy().equals(other.orderBy());
    }

    Runs getPartitions() {
        return partitions;
    }

    Runs getPeers() {
        return peers;
    }

    int findFrameStart(WindowCall.Frame frame, int index) {
        return findBound(
                frame.start(), frame.unit() == WindowCall.FrameUnit.ROWS ? index : peers.starts()[index], index);
    }

    int findFrameEnd(WindowCall.Frame frame, int index) {
        return findBound(
                frame.end(), frame.unit() == WindowCall.FrameUnit.ROWS ? index + 1 : peers.ends()[index], index);
    }

    private int findBound(WindowCall.Bound bound, int currentRowBound, int index) {
        long offset = bound.offset() instanceof Expression.Constant(var _, Long rowCount)
                ? Math.min(rowCount, Integer.MAX_VALUE)
                : 0;
        long position = switch (bound.kind()) {
            case UNBOUNDED_PRECEDING -> 0;
            case PRECEDING -> currentRowBound - offset;
            case CURRENT_ROW, FOLLOWING -> currentRowBound + offset;
            case UNBOUNDED_FOLLOWING -> Integer.MAX_VALUE;
        };
        return Math.clamp(position, partitions.starts()[index], partitions.ends()[index]);
    }

    private static Runs findRuns(RowBatch keys) {
        Runs runs = new Runs(new int[keys.rowCount()], new int[keys.rowCount()]);
        for (int start = 0, end = 1; end <= keys.rowCount(); end++) {
            if (end == keys.rowCount() || differsFromPrevious(keys, end)) {
                Arrays.fill(runs.starts(), start, end, start);
                Arrays.fill(runs.ends(), start, end, end);
                start = end;
            }
        }
        return runs;
    }

    private static boolean differsFromPrevious(RowBatch keys, int index) {
        for (ColumnVector column : keys.columns()) {
            if (!Vectors.areNotDistinct(column, index, column, index - 1)) {
                return true;
            }
        }
        return false;
    }
}
