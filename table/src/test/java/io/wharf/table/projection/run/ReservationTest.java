package io.wharf.table.projection.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ReservationTest {
    private final RuntimeException fallback = new IllegalStateException("the run exceeds its memory budget");

    @Test
    void endsTheEnclosingRunIfAQueryIsRefused() {
        assertThatThrownBy(() -> reserveHeapInRun(Reservation::openForQuery)).isSameAs(fallback);
    }

    @Test
    void reportsAnOverloadIfAWriterIsRefused() {
        assertThatThrownBy(() -> reserveHeapInRun(Reservation::openForWriter))
                .isInstanceOfSatisfying(
                        WharfException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
    }

    private void reserveHeapInRun(Supplier<Reservation> openReservation) {
        var _ = AllocationBudget.NODE.runWithinBudget(() -> fallback, () -> {
            try (Reservation memory = openReservation.get()) {
                memory.resizeTo(MemoryPool.HEAP.getHeapBytes());
                return true;
            }
        });
    }
}
