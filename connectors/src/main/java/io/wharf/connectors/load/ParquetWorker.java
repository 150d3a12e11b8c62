package io.wharf.connectors.load;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.connectors.TransferResources;
import io.wharf.data.TimeZones;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.worker.MessageSerialization;
import io.wharf.executor.worker.ResidentMemoryMonitor;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The main class of a process that parses and decodes users' Parquet files, so that no file can end the node. It reads requests from standard
 * input, and exits when that closes. It writes each response, after its length, to standard output.
 */
public final class ParquetWorker {
    /** DuckDB recurses, and assumes the stack of a native thread. */
    private static final long STACK_BYTES = 8 << 20;

    private static final int MAX_MESSAGE_LENGTH = 10_000;

    private record Task(
            Path file, TargetTable table, CsvDialect dialect, TimeOptions timeOptions, ParquetWorkspace workspace) {}

    private final DataOutputStream output =
            new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
    private final List<ParquetMessage.InvalidRow> invalidRows = new ArrayList<>();
    private @Nullable Task task;
    private @Nullable ParquetFile file;

    private ParquetWorker() {}

    public static void main(String[] arguments) {
        System.setOut(System.err);
        ResidentMemoryMonitor.startMonitoring(ParquetWorkerProcess.SETTINGS);
        ParquetWorker worker = new ParquetWorker();
        // This thread keeps reading, so that the process ends with its node even during a request.
        Executor requestThread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().stackSize(STACK_BYTES).factory());
        try {
            while (true) {
                ParquetMessage request = MessageSerialization.readValue(System.in, ParquetMessage.class);
                requestThread.execute(() -> worker.serveRequest(request));
            }
        } catch (IOException endOfInput) {
            Runtime.getRuntime().halt(0);
        } catch (RuntimeException | Error failure) {
            exitAfterFailure(failure);
        }
    }

    private static void exitAfterFailure(Throwable failure) {
        System.err.println("the Parquet worker cannot exchange a message: " + failure);
        Runtime.getRuntime().halt(1);
    }

    private void serveRequest(ParquetMessage request) {
        ParquetMessage response;
        try {
            response = computeResponse(request);
        } catch (IOException | RuntimeException | Error failure) {
            response = new ParquetMessage.Failure(convertFailure(failure));
        }
        try {
            ByteString.Output bytes = ByteString.newOutput();
            MessageSerialization.writeValue(bytes, response);
            output.writeInt(bytes.size());
            bytes.writeTo(output);
            output.flush();
        } catch (IOException | RuntimeException | Error failure) {
            exitAfterFailure(failure);
        }
    }

    private ParquetMessage computeResponse(ParquetMessage request) throws IOException {
        return switch (request) {
            case ParquetMessage.StartTask start -> startTask(start);
            case ParquetMessage.SelectRowGroups range -> {
                Task current = Objects.requireNonNull(task);
                yield RowGroupSelector.selectRowGroups(current.file(), range, current.table(), current.dialect());
            }
            case ParquetMessage.OpenFile _ -> openFile(Objects.requireNonNull(task));
            case ParquetMessage.ReadBatch _ -> {
                invalidRows.clear();
                RowBatch batch = Objects.requireNonNull(file).readBatch();
                yield new ParquetMessage.Rows(batch, invalidRows);
            }
            case ParquetMessage.FormatRow row ->
                new ParquetMessage.RowText(Objects.requireNonNull(file).formatRow(row.rowIndex()));
            case ParquetMessage.EndTask _ -> {
                try (ParquetWorkspace _ = Objects.requireNonNull(task).workspace()) {
                    closeFile();
                }
                task = null;
                yield new ParquetMessage.Done();
            }
            default -> throw new IllegalArgumentException("not a request: " + request);
        };
    }

    private ParquetMessage startTask(ParquetMessage.StartTask start) throws IOException {
        Path directory = Path.of(start.directory());
        task = new Task(
                directory.resolve(ParquetDownload.FILE_NAME),
                start.table(),
                CsvDialect.createDialect(start.options()),
                new TimeOptions(
                        TimeZones.getZoneById(start.timeZoneId()),
                        start.options().roundsNanoseconds()),
                new ParquetWorkspace(List.of(), directory, 1, TransferResources.DUCKDB_MEMORY_BYTES));
        return new ParquetMessage.Done();
    }

    private ParquetMessage openFile(Task current) throws IOException {
        closeFile();
        file = new ParquetFile(
                current.file(),
                current.table(),
                current.dialect(),
                current.timeOptions(),
                current.workspace(),
                true,
                (rowIndex, position, error) -> invalidRows.add(
                        new ParquetMessage.InvalidRow(rowIndex, position, RowConverter.translateError(error))));
        return new ParquetMessage.Columns(file.getColumns().stream()
                .map(current.table().columns()::indexOf)
                .toList());
    }

    private void closeFile() {
        try (ParquetFile _ = file) {
            file = null;
        }
    }

    /** Every failure but a lack of resources is the file's. The message omits the node's directory. */
    private WharfException convertFailure(Throwable failure) {
        if (failure instanceof WharfException error && ParquetFile.isResourceError(error)) {
            return error;
        }
        String message = BucketReader.translateOptions(
                failure instanceof UsageException
                        ? InputFile.describeError(failure)
                        : ParquetFile.createDamageError(failure).getMessage());
        return new WharfException(
                SqlState.BAD_COPY_FILE_FORMAT,
                Ascii.truncate(
                        (task == null ? message : message.replace(task.file().getParent() + "/", ""))
                                .replace('\0', '\uFFFD'),
                        MAX_MESSAGE_LENGTH,
                        "..."));
    }
}
