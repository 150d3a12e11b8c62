package io.wharf.table.merge;

import io.wharf.table.proto.TransactionChanges;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * What one node does next for an unfinished merge.
 *
 * @param entriesPerRun the remaining entries for each run that the merge removes. Readers gain most from the merge with the fewest
 * @param writer uploads parts on the given threads, and returns their commit. Empty while the node waits for the shares of others
 */
public record MergeStep(long entriesPerRun, Optional<Function<Executor, TransactionChanges>> writer) {
    public MergeStep(
            long remainingEntryCount, int inputCount, Optional<Function<Executor, TransactionChanges>> writer) {
        this(remainingEntryCount / Math.max(1, inputCount - 1), writer);
    }
}
