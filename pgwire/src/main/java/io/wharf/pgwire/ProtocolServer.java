package io.wharf.pgwire;

import io.wharf.common.FatalErrors;
import io.wharf.common.admission.SessionScheduler;
import io.wharf.common.admission.SessionThread;
import io.wharf.common.admission.SocketPoller;
import io.wharf.engine.api.SqlService;
import java.io.IOException;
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

    private final SqlService service;
    private final ProtocolOptions options;
    private final ServerSocket serverSocket = ServerSocketChannel.open().socket();
    private final ConnectionRegistry registry;
    private final ExecutorService connectionThreads = Executors.newThreadPerTaskExecutor(
            task -> new SessionThread(SessionScheduler.getShared()).createThread(task));
    private final ScheduledExecutorService deadlineTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sql-deadlines").daemon().factory());

    private ProtocolServer(SqlService service, ProtocolOptions options) throws IOException {
        this.service = service;
        this.options = options;
        this.registry = new ConnectionRegistry(options);
    }

    public static ProtocolServer start(SqlService service, ProtocolOptions options) throws IOException {
        ProtocolServer server = new ProtocolServer(service, options);
        server.serverSocket.setReuseAddress(true);
        server.serverSocket.bind(options.listenAddress(), ACCEPT_BACKLOG);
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

    /** Stops accepting, and disconnects each client with 57P01 after its current request. Slow requests are cancelled. */
    @Override
    public void close() throws IOException {
        serverSocket.close();
        deadlineTimer.shutdownNow();
        connectionThreads.shutdown();
        registry.drainAllConnections();
        try {
            if (!connectionThreads.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                LOG.info(
                        "cancelling the {} sessions that are still busy after {}", getSessionCount(), SHUTDOWN_TIMEOUT);
                registry.closeAllConnections();
                connectionThreads.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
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
