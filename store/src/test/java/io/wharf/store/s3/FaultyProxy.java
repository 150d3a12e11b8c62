package io.wharf.store.s3;

import com.google.common.base.Verify;
import com.google.common.primitives.Bytes;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP proxy on loopback that truncates the responses to the first requests that match a pattern. */
final class FaultyProxy implements AutoCloseable {
    enum Action {
        DISCONNECT,
        /** Forwards the response's headers, and ignores {@code responseBytes}. */
        DISCONNECT_BEFORE_BODY,
        /** The same, with headers that leave the end of the body to the end of the connection. */
        DISCONNECT_BEFORE_UNFRAMED_BODY,
        /** Like {@link #DISCONNECT}, after it has removed the response's Content-Length. */
        DISCONNECT_WITHOUT_LENGTH,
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
    private volatile Fault fault;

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

    /** Replaces the fault, and resets the count of matches. */
    void setFault(Fault newFault) {
        fault = newFault;
        matchCount.set(0);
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
        try (client;
                Socket server = new Socket(serverEndpoint.getHost(), serverEndpoint.getPort())) {
            AtomicLong remainingBytes = new AtomicLong(Long.MAX_VALUE);
            startTask(() -> forwardResponses(server, client, remainingBytes));
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = client.getInputStream().read(buffer)) >= 0; ) {
                if (Pattern.compile(fault.requestPattern())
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
                if (fault.action() == Action.DISCONNECT_WITHOUT_LENGTH
                        && remainingBytes.get() == fault.responseBytes()) {
                    byte[] response = removeLength(new String(buffer, 0, length, StandardCharsets.ISO_8859_1), server);
                    client.getOutputStream().write(response, 0, (int) Math.min(fault.responseBytes(), response.length));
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

    /** Returns the whole response that begins with {@code prefix}, which includes its headers, without its Content-Length. */
    private static byte[] removeLength(String prefix, Socket server) throws IOException {
        Matcher header = Pattern.compile("Content-Length: (\\d+)").matcher(prefix);
        Verify.verify(header.find(), "the response has no Content-Length: %s", prefix);
        int responseLength = prefix.indexOf("\r\n\r\n") + 4 + Integer.parseInt(header.group(1));
        return Bytes.concat(
                header.replaceFirst("Connection: close").getBytes(StandardCharsets.ISO_8859_1),
                server.getInputStream().readNBytes(responseLength - prefix.length()));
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
