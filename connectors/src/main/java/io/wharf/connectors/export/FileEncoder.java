package io.wharf.connectors.export;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.wharf.common.UsageException;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.pgwire.copy.CopyEncoder;
import io.wharf.sql.command.BucketOptions;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** Writes local files in the format of a COPY to a bucket. Thread-safe. */
record FileEncoder(
        List<ResultColumn> columns,
        CopyOptions options,
        BucketOptions bucket,
        ZoneId timeZone,
        long duckDbMemoryBytes) {
    private static final int BUFFER_BYTES = 64 << 10;

    FileEncoder {
        if (columns.isEmpty()) {
            throw new UsageException("the query returns no columns, but a file needs at least one");
        }
        if (bucket.format() != BucketOptions.Format.DELIMITED) {
            ParquetEncoder.checkNames(columns);
        }
    }

    /** The Parquet type of an unconstrained numeric depends on its values, so several files could disagree. */
    boolean needsSingleFile() {
        return bucket.format() == BucketOptions.Format.PARQUET
                && columns.stream().map(ExportColumn::new).anyMatch(ExportColumn::isUnconstrainedNumeric);
    }

    String getExtension() {
        if (bucket.format() == BucketOptions.Format.PARQUET) {
            return ".parquet";
        }
        String extension = bucket.format() == BucketOptions.Format.JSON
                ? ".jsonl"
                : options.format() == CopyOptions.Format.CSV ? ".csv" : ".txt";
        return switch (bucket.compression()) {
            case GZIP -> extension + ".gz";
            case ZSTD -> extension + ".zst";
            case NONE, SNAPPY -> extension;
        };
    }

    /** Returns a new file in {@code directory}. */
    Path writeFile(RowStream rows, Path directory) throws IOException {
        if (bucket.format() == BucketOptions.Format.PARQUET) {
            String codecName = bucket.compression() == BucketOptions.Compression.NONE
                    ? "uncompressed"
                    : bucket.compression().name();
            return new ParquetEncoder(columns, codecName, duckDbMemoryBytes).writeFile(rows, directory);
        }
        Path file = directory.resolve("rows");
        try (OutputStream rawOutput = Files.newOutputStream(file);
                OutputStream output = switch (bucket.compression()) {
                    case GZIP -> new GZIPOutputStream(rawOutput, BUFFER_BYTES);
                    case ZSTD -> new ZstdOutputStreamNoFinalizer(rawOutput).setChecksum(true);
                    case NONE, SNAPPY -> rawOutput;
                }) {
            writeLines(rows, output);
        }
        return file;
    }

    private void writeLines(RowStream rows, OutputStream output) throws IOException {
        CopyEncoder copyEncoder = CopyEncoder.createForFile(columns, options, timeZone);
        JsonRowEncoder jsonEncoder = new JsonRowEncoder(columns, timeZone);
        OutputBuffer buffer = new OutputBuffer(BUFFER_BYTES);
        if (copyEncoder.hasHeader()) {
            copyEncoder.writeHeader(buffer);
        }
        for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                if (bucket.format() == BucketOptions.Format.JSON) {
                    jsonEncoder.writeObject(batch, rowIndex, buffer);
                    buffer.writeByte('\n');
                } else {
                    copyEncoder.writeRow(batch, rowIndex, buffer);
                }
                if (buffer.size() >= BUFFER_BYTES) {
                    output.write(buffer.getBytes(), 0, buffer.size());
                    buffer.truncate(0);
                }
            }
        }
        output.write(buffer.getBytes(), 0, buffer.size());
    }
}
