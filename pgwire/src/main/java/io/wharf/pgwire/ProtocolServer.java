package io.wharf.pgwire;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.FatalErrors;
import io.wharf.common.admission.SessionScheduler;
import io.wharf.common.admission.SessionThread;
import io.wharf.common.admission.SocketPoller;
import io.wharf.engine.api.SqlService;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts PostgreSQL clients and serves each on its own virtual thread. */
public final class ProtocolServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProtocolServer.class);
    private static final int ACCEPT_BACKLOG = 8192;
    private static final Duration DEADLINE_CHECK_PERIOD = Duration.ofMillis(500);
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    /** How long a drain waits for the next request of an idle client, which then reads its 57P01 reliably. */
    private static final Duration IDLE_CLIENT_TIMEOUT = Duration.ofSeconds(1);

    private final SqlService service;
    private final ProtocolOptions options;
    private final ServerSocket serverSocket = ServerSocketChannel.open().socket();
    private final ConnectionRegistry registry;
    private final ExecutorService connectionThreads = Executors.newThreadPerTaskExecutor(
            task -> new SessionThread(SessionScheduler.getShared()).createThread(task));
    private final ScheduledExecutorService deadlineTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sql-deadlines").daemon().factory());

    private volatile Duration closeTimeout = SHUTDOWN_TIMEOUT;

    private ProtocolServer(SqlService service, ProtocolOptions options) throws IOException {
        this.service = service;
        this.options = options;
        this.registry = new ConnectionRegistry(options);
    }

    public static ProtocolServer start(SqlService service, ProtocolOptions options) throws IOException {
        return start(service, options, Duration.ZERO);
    }

    /** While another process listens on the address, it tries again for up to {@code bindTimeout}. */
    public static ProtocolServer start(SqlService service, ProtocolOptions options, Duration bindTimeout)
            throws IOException {
        ProtocolServer server = new ProtocolServer(service, options);
        server.serverSocket.setReuseAddress(true);
        server.bindAddress(bindTimeout);
        long periodMillis = DEADLINE_CHECK_PERIOD.toMillis();
        var _ = server.deadlineTimer.scheduleWithFixedDelay(
                FatalErrors.guardTask(server.registry::closeExpiredConnections),
                periodMillis,
                periodMillis,
                TimeUnit.MILLISECONDS);
        Thread.ofPlatform().name("sql-accept").daemon().start(server::acceptConnections);
        return server;
    }

    public int getPort() {
        return serverSocket.getLocalPort();
    }

    /** Returns the number of authenticated connections. */
    public int getSessionCount() {
        return registry.getSessionCount();
    }

    /**
     * Stops accepting, and lets open transactions finish for up to {@code timeout}. The first request of each later transaction is not
     * started, and ends its session with 57P01.
     */
    public void drainSessions(Duration timeout) throws IOException {
        serverSocket.close();
        // A process that waits for the port binds it meanwhile.
        Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration idleTimeout = registry.startDrain(timeout.dividedBy(2)).plus(IDLE_CLIENT_TIMEOUT);
        while (stopwatch.elapsed().compareTo(timeout) < 0
                && (stopwatch.elapsed().compareTo(idleTimeout) < 0
                        ? registry.hasConnections()
                        : registry.hasTransactions())) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL.multipliedBy(10));
        }
        closeTimeout = IDLE_CLIENT_TIMEOUT;
    }

    /** While it refuses, a login gets 57P03, and each session ends with 57P01 before its next transaction. */
    public void setRefusingSessions(boolean refuses) {
        registry.setRefusingSessions(refuses);
    }

    /** Stops accepting, and disconnects each client with 57P01 after its current request. Slow requests are cancelled. */
    @Override
    public void close() throws IOException {
        serverSocket.close();
        deadlineTimer.shutdownNow();
        connectionThreads.shutdown();
        registry.drainAllConnections();
        try {
            if (!connectionThreads.awaitTermination(closeTimeout.toMillis(), TimeUnit.MILLISECONDS)) {
                LOG.info("cancelling the {} sessions that are still busy after {}", getSessionCount(), closeTimeout);
                registry.closeAllConnections();
                connectionThreads.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void bindAddress(Duration timeout) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!serverSocket.isBound()) {
            try {
                serverSocket.bind(options.listenAddress(), ACCEPT_BACKLOG);
            } catch (BindException exception) {
                if (stopwatch.elapsed().compareTo(timeout) >= 0) {
                    throw exception;
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    private void acceptConnections() {
        while (!serverSocket.isClosed()) {
            try {
                Socket socket = serverSocket.accept();
                connectionThreads.execute(() -> serveClient(socket));
            } catch (IOException exception) {
                if (!serverSocket.isClosed()) {
                    LOG.warn("cannot accept a connection: {}", exception.toString());
                    LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
                }
            }
        }
    }

    private void serveClient(Socket socket) {
        try (socket;
                SocketPoller.Registration registration =
                        SessionThread.getCurrent().registerSocket(socket.getChannel())) {
            new ClientConnection(new Transport(socket, registration, options), service, registry).serveClient();
        } catch (IOException exception) {
            LOG.debug("connection from {} failed", socket.getRemoteSocketAddress(), exception);
        }
    }
}
