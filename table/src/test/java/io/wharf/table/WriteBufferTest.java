package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WriteBufferTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void cancellationEndsWaitAndLeaksNoRoom(@TempDir Path directory) {
        try (TestDatabase database = new TestDatabase(directory)) {
            Runnable release = database.storage.reserveWriteBuffer(Long.MAX_VALUE);
            Cancellation cancellation = new Cancellation();
            cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "timeout"));
            assertThatThrownBy(() -> cancellation.runWithCancellableWaits(() -> database.storage.reserveWriteBuffer(1)))
                    .hasMessage("timeout");
            release.run();
            database.storage.reserveWriteBuffer(Long.MAX_VALUE).run();
        }
    }
}
