package io.wharf.connectors.load;

import com.google.common.primitives.Ints;
import io.wharf.common.Cancellation;
import io.wharf.common.Directories;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.connectors.TransferResources;
import io.wharf.executor.worker.MessageSerialization;
import io.wharf.executor.worker.WorkerCommand;
import io.wharf.executor.worker.WorkerSettings;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One {@link ParquetWorker} as its node sees it. One thread at a time sends requests. */
final class ParquetWorkerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ParquetWorkerProcess.class);
    static final WorkerSettings SETTINGS =
            new WorkerSettings("parquet", 1, TransferResources.DUCKDB_MEMORY_BYTES, 512 << 20, false);

    /** How long after its pipe has failed the process may exit and still count as the cause. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

    private final Process process;

    /** It stays true if a response was not read to its end. */
    private boolean awaitsResponse;

    /** {@code directory} is deleted when the process exits. */
    ParquetWorkerProcess(Path directory) throws IOException {
        process = new WorkerCommand(SETTINGS, directory.resolveSibling("parquet.crash"))
                .createBuilder(ParquetWorker.class, directory)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        var _ = process.onExit().thenRun(() -> {
            try {
                Directories.deleteDirectory(directory);
            } catch (IOException exception) {
                LOG.warn("cannot delete {}", directory, exception);
            }
        });
    }

    boolean isUsable() {
        return !awaitsResponse && process.isAlive();
    }

    InputStream getResponses() {
        return process.getInputStream();
    }

    <T extends ParquetMessage> T sendRequest(ParquetMessage request, Class<T> responseType) {
        return sendRequest(request, responseType, getResponses());
    }

    /** {@code responses} reads from {@link #getResponses}. A cancellation of the caller's statement kills the process. */
    <T extends ParquetMessage> T sendRequest(ParquetMessage request, Class<T> responseType, InputStream responses) {
        Cancellation.checkWait();
        Cancellation cancellation = Cancellation.findCurrent();
        ParquetMessage response;
        awaitsResponse = true;
        try (Cancellation.Registration _ = cancellation == null ? null : cancellation.addListener(this::killProcess)) {
            MessageSerialization.writeValue(process.getOutputStream(), request);
            int length = Ints.fromByteArray(readBytes(responses, Integer.BYTES));
            response = MessageSerialization.readValue(
                    new ByteArrayInputStream(readBytes(responses, length)), ParquetMessage.class);
        } catch (IOException exception) {
            Cancellation.checkWait();
            throw diagnoseFailure(exception);
        }
        Cancellation.checkWait();
        awaitsResponse = false;
        if (response instanceof ParquetMessage.Failure failure) {
            throw failure.error();
        }
        return responseType.cast(response);
    }

    void killProcess() {
        process.toHandle().destroyForcibly();
    }

    /** Returns when the process can no longer write a file, or after {@link #EXIT_TIMEOUT}. */
    void killAndAwaitExit() {
        killProcess();
        var _ = observeExit().join();
    }

    private CompletableFuture<Process> observeExit() {
        return process.onExit().completeOnTimeout(process, EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** The buffer grows with the input, because a crashing JVM prints its report where a length is expected. */
    private static byte[] readBytes(InputStream input, int length) throws IOException {
        byte[] bytes = input.readNBytes(Math.max(0, length));
        if (bytes.length != length) {
            throw new EOFException("the response ended after %d of %d bytes".formatted(bytes.length, length));
        }
        return bytes;
    }

    private WharfException diagnoseFailure(IOException cause) {
        var _ = Cancellation.awaitCancellably(observeExit());
        if (process.isAlive()) {
            return new WharfException(
                    SqlState.INTERNAL_ERROR,
                    "the Parquet worker process could not exchange a message: " + cause,
                    cause);
        }
        String message = "the Parquet worker process " + WorkerCommand.describeExit(process.exitValue(), SETTINGS);
        LOG.warn("{}", message);
        return new WharfException(WorkerCommand.classifyExit(process.exitValue()), message, cause)
                .withHint("The file may be damaged, or have very large values.");
    }
}
