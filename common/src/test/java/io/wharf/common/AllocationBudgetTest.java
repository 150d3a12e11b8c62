package io.wharf.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import org.junit.jupiter.api.Test;

class AllocationBudgetTest {
    private static final int MIB = 1 << 20;

    private final AllocationBudget budget =
            new AllocationBudget(MemoryPool.HEAP.openAccount(MemoryUse.QUERY_VALUES, 10 * MIB), 8 * MIB, 1);

    @Test
    void runsShareCapacityAndReleaseIt() {
        Runnable allocate = () -> AllocationBudget.chargeBytes(6 * MIB, 1);
        assertThat(fitsBudget(() -> {
                    allocate.run();
                    assertThat(fitsBudget(allocate)).isFalse();
                }))
                .isTrue();
        assertThat(fitsBudget(() -> AllocationBudget.chargeBytes(9 * MIB, 1))).isFalse();
        assertThat(fitsBudget(allocate)).isTrue();
    }

    @Test
    void streamingRefundsOnlyNarrowValues() {
        assertThat(fitsBudget(() -> streamBatches(MIB / Long.BYTES))).isTrue();
        assertThat(fitsBudget(() -> streamBatches(10))).isFalse();
    }

    @Test
    void atomicStepDefersFailureToNextCharge() {
        Runnable step = () -> AllocationBudget.runAtomicStep(() -> AllocationBudget.chargeBytes(9 * MIB, 1));
        assertThat(fitsBudget(step)).isTrue();
        assertThat(fitsBudget(() -> {
                    step.run();
                    AllocationBudget.chargeBytes(1, 1);
                }))
                .isFalse();
    }

    private static void streamBatches(int valueCount) {
        for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
            AllocationBudget.runStreamingStep(() -> AllocationBudget.chargeBytes(MIB, valueCount));
        }
    }

    private boolean fitsBudget(Runnable work) {
        try {
            return budget.runWithinBudget(() -> {
                work.run();
                return true;
            });
        } catch (WharfException failure) {
            assertThat(failure.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
            return false;
        }
    }
}
