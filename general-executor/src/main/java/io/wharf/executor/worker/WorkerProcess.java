package io.wharf.executor.worker;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.cpu.ProcessCpu;
import io.wharf.common.cpu.SharedCpu;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.NotSerializableException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One {@link QueryWorker} process as its node sees it, with a pool of connections. Thread-safe. */
final class WorkerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);
    /** How long after a connection has failed the process may exit and still count as the cause. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_IDLE_CONNECTION_COUNT =
            2 * Runtime.getRuntime().availableProcessors();

    private final WorkerSettings settings;
    private final String token = UUID.randomUUID().toString();
    private final Path directory;
    private final Process process;
    private final SharedCpu cpu;
    private final Queue<WorkerConnection> idleConnections =
            Collections.asLifoQueue(new LinkedBlockingDeque<>(MAX_IDLE_CONNECTION_COUNT));
    /** True when the process accepts connections, or false if it has exited before that. */
    private final CompletableFuture<Boolean> readiness = new CompletableFuture<>();

    private final Thread monitorThread;
    private volatile boolean killed;

    /** @param restartAction runs after the exit of a process that had become ready */
    WorkerProcess(WorkerCommand command, WorkerSettings settings, Path parentDirectory, Runnable restartAction)
            throws IOException {
        this.settings = settings;
        // Only its owner can enter a temporary directory.
        directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), settings.name() + "-");
        try {
            process = command.startProcess(directory);
        } catch (IOException exception) {
            Files.delete(directory);
            throw exception;
        }
        long processId = process.pid();
        cpu = new SharedCpu(() -> ProcessCpu.readNanos(processId));
        monitorThread = Thread.ofPlatform()
                .name(settings.name() + "-worker-monitor")
                .daemon()
                .start(() -> monitorProcess(restartAction));
        MessageSerialization.writeValue(process.getOutputStream(), settings);
        MessageSerialization.writeValue(process.getOutputStream(), token);
    }

    SharedCpu getCpu() {
        return cpu;
    }

    boolean isRunning() {
        return !killed && process.isAlive();
    }

    WorkerConnection acquireConnection(Cancellation cancellation) {
        WorkerConnection idleConnection = idleConnections.poll();
        if (idleConnection != null) {
            return idleConnection;
        }
        CompletableFuture<Boolean> wait = readiness.copy();
        try (Cancellation.Registration _ = cancellation.addListener(() -> wait.complete(false))) {
            if (!wait.join()) {
                cancellation.throwIfCancelled();
                throw new IOException("the process exited during its start");
            }
            // The path of a Unix socket is limited to 107 bytes, which that of the directory may exceed.
            MessageChannel channel = new MessageChannel(SocketChannel.open(
                    UnixDomainSocketAddress.of("/proc/" + process.pid() + "/cwd/" + QueryWorker.SOCKET_NAME)));
            channel.sendToken(token);
            return new WorkerConnection(this, channel);
        } catch (IOException exception) {
            throw diagnoseFailure(exception);
        }
    }

    synchronized boolean offerIdleConnection(WorkerConnection connection) {
        return isRunning() && idleConnections.offer(connection);
    }

    /** Returns the exception for a query whose connection has failed with {@code cause}. */
    RuntimeException diagnoseFailure(IOException cause) {
        if (!(cause instanceof NotSerializableException)) {
            Uninterruptibles.joinUninterruptibly(monitorThread, EXIT_TIMEOUT);
        }
        if (process.isAlive()) {
            return createError(SqlState.INTERNAL_ERROR, "could not exchange a message: " + cause, cause);
        }
        SqlState sqlState = WorkerCommand.classifyExit(process.exitValue());
        return new WorkerLostException(createError(sqlState, describeExit(), cause));
    }

    /** Kills the process, and returns the exception for the query that received {@code error} from it. */
    WorkerLostException killInvalidated(WharfException error) {
        LOG.warn("the DuckDB instance of the {} query worker is invalidated", settings.name(), error);
        killProcess();
        // The text of the error may quote another session's query, so only the log has it.
        return new WorkerLostException(
                createError(SqlState.SYSTEM_ERROR, "was restarted after an internal error of DuckDB", error));
    }

    /** A file that the process deletes meanwhile counts as empty. */
    long measureSpillBytes() {
        File[] files = directory.resolve(QueryWorker.SPILL_DIRECTORY).toFile().listFiles();
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }

    /** Returns when the process has exited and its directory is deleted, or after {@link #EXIT_TIMEOUT}. */
    void killProcess() {
        killed = true;
        process.toHandle().destroyForcibly();
        Uninterruptibles.joinUninterruptibly(monitorThread, EXIT_TIMEOUT);
    }

    private WharfException createError(SqlState sqlState, String event, Throwable cause) {
        return new WharfException(sqlState, "the " + settings.name() + " query worker process " + event, cause)
                .withHint("This statement or a concurrent one may be the cause. The node's log has details.");
    }

    private String describeExit() {
        return killed ? "was stopped by its node" : WorkerCommand.describeExit(process.exitValue(), settings);
    }

    private void monitorProcess(Runnable restartAction) {
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                if (line.equals(QueryWorker.READY_LINE)) {
                    readiness.complete(true);
                } else {
                    LOG.warn("{} query worker: {}", settings.name(), line);
                }
            }
        } catch (IOException exception) {
            LOG.warn("cannot read the output of the {} query worker", settings.name(), exception);
        }
        process.onExit().join();
        readiness.complete(false);
        if (!killed) {
            LOG.warn("the {} query worker process {} {}", settings.name(), process.pid(), describeExit());
        }
        closeIdleConnections();
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException exception) {
            LOG.warn("cannot delete {}", directory, exception);
        }
        if (readiness.join()) {
            restartAction.run();
        }
    }

    private synchronized void closeIdleConnections() {
        for (WorkerConnection connection = idleConnections.poll();
                connection != null;
                connection = idleConnections.poll()) {
            connection.close();
        }
    }
}
