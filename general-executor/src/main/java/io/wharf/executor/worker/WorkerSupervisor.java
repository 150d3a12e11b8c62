package io.wharf.executor.worker;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.duckdb.LibraryFile;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a worker process on first use, and replaces it when it exits. Thread-safe. */
public final class WorkerSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerSupervisor.class);

    private final WorkerCommand command;
    private final WorkerSettings settings;
    private final Path directory;
    private @Nullable WorkerProcess process;
    private boolean closed;

    /** @param directory holds the working directory of each process, and the report of the last crash */
    public WorkerSupervisor(WorkerSettings settings, Path directory) {
        this.command = new WorkerCommand(settings, directory.resolve(settings.name() + ".crash"));
        this.settings = settings;
        this.directory = directory;
    }

    /** Starts the process unless it runs, and does not wait for it. After a failure, the next query tries again. */
    public synchronized void startProcess() {
        try {
            if (!closed) {
                getOrStartProcess();
            }
        } catch (WharfException failure) {
            LOG.warn("{}", failure.getMessage());
        }
    }

    /** Waits until the process is ready. Throws a {@link WorkerLostException} if it exits first. */
    public WorkerConnection acquireConnection(Cancellation cancellation) {
        return getOrStartProcess().acquireConnection(cancellation);
    }

    /** Returns the size of the current process's spill files. */
    public long measureSpillBytes() {
        WorkerProcess current;
        synchronized (this) {
            current = process;
        }
        return current == null ? 0 : current.measureSpillBytes();
    }

    @Override
    public void close() {
        WorkerProcess lastProcess;
        synchronized (this) {
            closed = true;
            lastProcess = process;
        }
        if (lastProcess != null) {
            lastProcess.killProcess();
        }
    }

    @CanIgnoreReturnValue
    private synchronized WorkerProcess getOrStartProcess() {
        if (closed) {
            throw new WharfException(SqlState.ADMIN_SHUTDOWN, "the query workers are shut down");
        }
        if (process == null || !process.isRunning()) {
            try {
                // The worker loads this file, so that it needs no disk space for a copy.
                var _ = LibraryFile.openFile();
                process = new WorkerProcess(command, settings, directory, this::startProcess);
            } catch (IOException exception) {
                throw new WharfException(
                        SqlState.SYSTEM_ERROR,
                        "cannot start the " + settings.name() + " query worker process: " + exception.getMessage(),
                        exception);
            }
        }
        return process;
    }
}
