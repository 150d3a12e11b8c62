package io.wharf.executor.distributed;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.NumericTypes;
import io.wharf.table.encoding.RowBatchEncoding;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Divides the rows of a task among the partitions of its output. It buffers them, so that each block has many rows. */
final class OutputPartitioner {
    private static final long BUFFER_BYTES_PER_PARTITION = 128 << 10;
    private static final long MAX_BUFFER_BYTES = 8 << 20;
    private static final int MAX_INTEGER_DIGITS =
            NumericTypes.countIntegerDigits(DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE);

    private final TaskOutput output;
    private final List<SqlType> types;
    private final List<Integer> keyIndexes;
    private final MemoryAccount account;
    private final List<RowBatch> buffer = new ArrayList<>();
    private long chargedBytes;

    OutputPartitioner(TaskOutput output, List<SqlType> types, List<Integer> keyIndexes, MemoryAccount account) {
        this.output = output;
        this.types = types;
        this.keyIndexes = keyIndexes;
        this.account = account;
    }

    /** Reads and closes {@code rows}. */
    void writeRows(RowStream rows) {
        long maxBufferBytes = Math.min(BUFFER_BYTES_PER_PARTITION * output.getPartitionCount(), MAX_BUFFER_BYTES);
        try (rows) {
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                batch.columns().forEach(OutputPartitioner::checkNumerics);
                buffer.add(batch);
                long sizeBytes = batch.getSizeBytes() + (long) Integer.BYTES * batch.rowCount();
                if (chargedBytes + sizeBytes < maxBufferBytes && account.tryAcquireBytes(sizeBytes)) {
                    chargedBytes += sizeBytes;
                } else {
                    flushBuffer();
                }
            }
            flushBuffer();
        } finally {
            account.addBytes(-chargedBytes);
        }
    }

    private void flushBuffer() {
        RowBatch rows = RowBatch.concatenate(types, buffer);
        buffer.clear();
        int[] hashes = new int[rows.rowCount()];
        keyIndexes.forEach(index -> Vectors.combineHashes(rows.getColumn(index), hashes));
        IntArrayList[] partitions = Stream.generate(IntArrayList::new)
                .limit(output.getPartitionCount())
                .toArray(IntArrayList[]::new);
        for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
            partitions[
                    (int) ((Integer.toUnsignedLong(HashCommon.murmurHash3(hashes[rowIndex])) * partitions.length)
                            >>> Integer.SIZE)]
                    .add(rowIndex);
        }
        for (int index = 0; index < partitions.length; index++) {
            int rowCount = partitions[index].size();
            if (rowCount > 0) {
                output.addBlock(
                        index,
                        RowBatchEncoding.encodeRows(
                                rowCount == rows.rowCount()
                                        ? rows
                                        : rows.gather(partitions[index].elements(), rowCount)));
            }
        }
        account.addBytes(-chargedBytes);
        chargedBytes = 0;
    }

    /** The result of a query can have larger numerics than its input. The error must precede the first row that the client receives. */
    private static void checkNumerics(ColumnVector column) {
        for (int index = 0; NumericTypes.isUnconstrained(column.getType()) && index < column.size(); index++) {
            if (column.getValue(index) instanceof BigDecimal number
                    && number.precision() - number.scale() > MAX_INTEGER_DIGITS) {
                throw new WharfException(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                        "a numeric in an exchange has over " + MAX_INTEGER_DIGITS + " integer digits");
            }
        }
    }
}
