package io.wharf.executor.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.executor.proto.PageResponse;
import io.wharf.table.encoding.RowBatchEncoding;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskOutputTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void detectsDamagedBlock(long memoryBytes, @TempDir Path directory) {
        MemoryAccount account = MemoryPool.HEAP.openAccount(MemoryUse.EXCHANGE_BUFFERS, memoryBytes);
        ByteString rows = RowBatchEncoding.encodeRows(RowBatch.of(List.of(SqlType.BIGINT), List.of(List.of(7L))));
        try (TaskOutput output = new TaskOutput(1, account, directory)) {
            output.addBlock(0, rows);
            assertThat(account.getUsedBytes()).isEqualTo(Math.min(memoryBytes, rows.size()));
            PageResponse page =
                    output.readPage(OutputSlice.newBuilder().setEndPartition(1).build(), 0);
            assertThat(TaskOutput.verifyPage(page)).containsExactly(rows);

            byte[] damagedRows = rows.toByteArray();
            damagedRows[damagedRows.length - 1] ^= 1;
            PageResponse.Builder damaged = page.toBuilder();
            damaged.getBlocksBuilder(0).setRows(ByteString.copyFrom(damagedRows));
            assertThatThrownBy(() -> TaskOutput.verifyPage(damaged.build())).hasMessageContaining("checksum");
        }
        assertThat(account.getUsedBytes()).isZero();
        assertThat(directory).isEmptyDirectory();
    }
}
