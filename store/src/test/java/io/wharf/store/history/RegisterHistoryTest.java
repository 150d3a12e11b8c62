package io.wharf.store.history;

import static io.wharf.store.history.RegisterHistory.IMPOSSIBLE;
import static io.wharf.store.history.RegisterHistory.UNKNOWN_END;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.store.history.RegisterHistory.Operation;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RegisterHistoryTest {
    private static Operation createWrite(int value, long startTime, long endTime) {
        return new Operation("write", startTime, endTime, _ -> value);
    }

    private static Operation createRead(int value, long startTime, long endTime) {
        return new Operation("read", startTime, endTime, state -> state == value ? state : IMPOSSIBLE);
    }

    private static boolean isLinearizable(Operation... operations) {
        RegisterHistory history = new RegisterHistory();
        Arrays.stream(operations).forEach(history::addOperation);
        return history.isLinearizable();
    }

    @Test
    void rejectsStaleReadButNotConcurrentOne() {
        assertThat(isLinearizable(createWrite(1, 1, 2), createRead(0, 3, 4))).isFalse();
        assertThat(isLinearizable(createWrite(1, 1, 3), createRead(0, 2, 4))).isTrue();
    }

    @Test
    void letsUnknownWriteTakeEffectLateOrNeverButOnce() {
        Operation unknown = createWrite(1, 1, UNKNOWN_END);
        assertThat(isLinearizable(unknown, createRead(0, 2, 3))).isTrue();
        assertThat(isLinearizable(unknown, createRead(0, 2, 3), createRead(1, 4, 5)))
                .isTrue();
        assertThat(isLinearizable(unknown, createRead(1, 2, 3), createRead(0, 4, 5)))
                .isFalse();
    }
}
