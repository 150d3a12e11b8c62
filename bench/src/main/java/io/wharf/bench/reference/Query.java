package io.wharf.bench.reference;

import io.wharf.bench.model.Answer;
import java.util.List;

/** @param returnsNow whether the statement's window depends on {@code now()}, which is then its last column */
record Query(String shapeName, String sql, List<Object> parameters, boolean returnsNow, ClaimFactory claimFactory) {
    @FunctionalInterface
    interface ClaimFactory {
        /**
         * Returns what {@code answer} claims.
         *
         * @param answer the response without the column {@code now()}
         * @param endMicros a time after the creation of every row that the response can have
         */
        Claim createClaim(Answer answer, long nowMicros, long endMicros);
    }
}
