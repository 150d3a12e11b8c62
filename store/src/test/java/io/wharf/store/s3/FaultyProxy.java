package io.wharf.store.s3;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/** A TCP proxy on loopback that truncates the responses to the first requests that match a pattern. */
final class FaultyProxy implements AutoCloseable {
    enum Action {
        DISCONNECT,
        /** Forwards the response's headers, and ignores {@code responseBytes}. */
        DISCONNECT_BEFORE_BODY,
        /** The same, with headers that leave the end of the body to the end of the connection. */
        DISCONNECT_BEFORE_UNFRAMED_BODY,
        STALL,
        /** Stops reading the request, and keeps the connection open even after the server has closed it. */
        STALL_REQUEST
    }

    /** Applies {@code action} after {@code responseBytes} of each of the first {@code requestCount} matches. */
    record Fault(String requestPattern, int requestCount, long responseBytes, Action action) {}

    private interface SocketTask {
        void run() throws IOException;
    }

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger matchCount = new AtomicInteger();
    private final Fault fault;

    FaultyProxy(URI serverEndpoint, Fault fault) throws IOException {
        this.fault = fault;
        if (fault.action() == Action.STALL_REQUEST) {
            // Otherwise the kernel may buffer the whole request.
            listener.setReceiveBufferSize(1 << 16);
        }
        startTask(() -> {
            while (true) {
                Socket client = listener.accept();
                startTask(() -> forwardRequests(client, serverEndpoint));
            }
        });
    }

    URI getEndpoint() {
        return URI.create("http://" + listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort());
    }

    int getMatchCount() {
        return matchCount.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdownNow();
    }

    private void forwardRequests(Socket client, URI serverEndpoint) throws IOException {
        Pattern requestPattern = Pattern.compile(fault.requestPattern());
        try (client;
                Socket server = new Socket(serverEndpoint.getHost(), serverEndpoint.getPort())) {
            AtomicLong remainingBytes = new AtomicLong(Long.MAX_VALUE);
            startTask(() -> forwardResponses(server, client, remainingBytes));
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = client.getInputStream().read(buffer)) >= 0; ) {
                if (requestPattern
                                .matcher(new String(buffer, 0, length, StandardCharsets.ISO_8859_1))
                                .lookingAt()
                        && matchCount.incrementAndGet() <= fault.requestCount()) {
                    remainingBytes.set(fault.responseBytes());
                    holdStalledConnection();
                }
                server.getOutputStream().write(buffer, 0, length);
            }
        }
    }

    private void forwardResponses(Socket server, Socket client, AtomicLong remainingBytes) throws IOException {
        try (client) {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = server.getInputStream().read(buffer)) >= 0; ) {
                if (fault.action() == Action.DISCONNECT_BEFORE_BODY && remainingBytes.get() == fault.responseBytes()) {
                    int headerLength =
                            new String(buffer, 0, length, StandardCharsets.ISO_8859_1).indexOf("\r\n\r\n") + 4;
                    client.getOutputStream().write(buffer, 0, headerLength);
                    return;
                }
                if (fault.action() == Action.DISCONNECT_BEFORE_UNFRAMED_BODY
                        && remainingBytes.get() == fault.responseBytes()) {
                    client.getOutputStream()
                            .write("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"
                                    .getBytes(StandardCharsets.ISO_8859_1));
                    return;
                }
                int forwardedLength = Math.clamp(remainingBytes.getAndAdd(-length), 0, length);
                client.getOutputStream().write(buffer, 0, forwardedLength);
                if (forwardedLength < length && fault.action() == Action.DISCONNECT) {
                    return;
                }
            }
            if (remainingBytes.get() <= 0) {
                holdStalledConnection();
            }
        }
    }

    private void holdStalledConnection() {
        while (fault.action() == Action.STALL_REQUEST && !Thread.currentThread().isInterrupted()) {
            LockSupport.park();
        }
    }

    private void startTask(SocketTask task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (IOException expected) {
                // A closed socket ends the task.
            }
        });
    }
}
