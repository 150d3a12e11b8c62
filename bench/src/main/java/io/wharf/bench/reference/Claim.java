package io.wharf.bench.reference;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an answer says about the table. Its fingerprint is a sum over the cells of a window and over single rows, so each
 * commit adds a fixed amount to it, and the answer's fingerprint identifies the snapshot.
 */
interface Claim {
    /** Returns what is wrong with the answer in any snapshot, or null. */
    @Nullable
    String findFormProblem();

    long computeAnswerFingerprint();

    @Nullable
    Window getWindow();

    /** Returns what a cell of the window adds to the fingerprint, which is linear in its measures. */
    long computeCellFingerprint(int bucket, int group, long rowCount, long chargeCents, long weightGrams);

    /** Returns the indexes of the rows whose versions are in the fingerprint. */
    default List<Long> listRowIndexes() {
        return List.of();
    }

    default long computeRowFingerprint(ShipmentRow row) {
        return 0;
    }

    /** Returns whether the answer is that of the snapshot whose fingerprint it has, and whose window has {@code totals}. */
    boolean matchesTotals(Totals totals);

    /** Describes the right answer for {@code totals}. */
    String describeTotals(Totals totals);
}
