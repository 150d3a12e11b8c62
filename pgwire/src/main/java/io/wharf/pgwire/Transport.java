package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.SocketPoller;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's socket with optional TLS and deadlines. An I/O error closes it and is thrown as 08006. */
final class Transport {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
    private static final long NO_DEADLINE = 0;
    private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(1);

    private final Socket socket;
    private final SocketPoller.Registration registration;
    private final ProtocolOptions options;
    private final InputStream socketInput;
    private InputStream input;
    private OutputStream output;
    private boolean encrypted;
    private boolean authenticated;
    private volatile long deadlineNanos;
    private int idleTimeoutMillis;

    /** Whether the last read took all input that had arrived. */
    private boolean drained;

    /** The socket's own flag is set only after a blocked read has returned. */
    private volatile boolean readingStopped;

    Transport(Socket socket, SocketPoller.Registration registration, ProtocolOptions options) throws IOException {
        this.registration = registration;
        this.socket = socket;
        this.options = options;
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        socketInput = socket.getInputStream();
        input = socketInput;
        output = socket.getOutputStream();
        deadlineNanos = System.nanoTime() + options.authenticationTimeout().toNanos();
    }

    boolean canStartTls() {
        return options.tlsContext() != null && !encrypted;
    }

    boolean lacksRequiredTls() {
        return canStartTls() && !socket.getInetAddress().isLoopbackAddress();
    }

    void startTls() {
        SSLContext context = Objects.requireNonNull(options.tlsContext());
        try {
            Socket tlsSocket = context.getSocketFactory().createSocket(socket, new EncryptedInput(), true);
            input = tlsSocket.getInputStream();
            output = tlsSocket.getOutputStream();
            encrypted = true;
            drained = false;
        } catch (IOException exception) {
            throw closeAfterFailure(exception);
        }
    }

    void markAuthenticated() {
        authenticated = true;
        deadlineNanos = NO_DEADLINE;
    }

    /** Makes a read that waits for {@code timeoutMillis} fail with 25P03. 0 removes the timeout. */
    void setIdleTimeout(long timeoutMillis) {
        try {
            idleTimeoutMillis = Math.clamp(timeoutMillis, 0, Integer.MAX_VALUE);
            socket.setSoTimeout(idleTimeoutMillis);
        } catch (IOException exception) {
            throw closeAfterFailure(exception);
        }
    }

    /** Blocks until it has read at least one byte, and returns the count. */
    int readBytes(byte[] bytes, int offset, int maxLength) {
        try {
            awaitInput();
            int count = input.read(bytes, offset, maxLength);
            drained = !encrypted && count < maxLength;
            if (count < 0) {
                throw readingStopped ? createShutdownError() : closeAfterFailure(null);
            }
            return count;
        } catch (SocketTimeoutException exception) {
            if (readingStopped) {
                throw createShutdownError();
            }
            throw new WharfException(
                    SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                    "terminating connection due to idle-in-transaction timeout",
                    exception);
        } catch (IOException exception) {
            throw closeAfterFailure(exception);
        }
    }

    /** A read that blocks is also correct, but costs a failed system call and a hand-off from the JDK's poller thread. */
    private void awaitInput() throws IOException {
        boolean mayHaveInput = registration.consumeEvent() || !drained;
        if (mayHaveInput && (hasInput() || (encrypted && hasInput(socketInput)))) {
            return;
        }
        if (!registration.awaitEvent(idleTimeoutMillis)) {
            throw new SocketTimeoutException("no input within " + idleTimeoutMillis + " ms");
        }
    }

    boolean hasInput() {
        return hasInput(input);
    }

    private boolean hasInput(InputStream stream) {
        try {
            return !socket.isInputShutdown() && stream.available() > 0;
        } catch (IOException exception) {
            throw closeAfterFailure(exception);
        }
    }

    void writeBytes(byte[] bytes, int length) {
        long previousDeadlineNanos = deadlineNanos;
        if (authenticated) {
            deadlineNanos = System.nanoTime() + options.writeTimeout().toNanos();
        }
        try {
            output.write(bytes, 0, length);
        } catch (IOException exception) {
            throw closeAfterFailure(exception);
        }
        deadlineNanos = previousDeadlineNanos;
    }

    boolean isExpired(long nowNanos) {
        long currentDeadlineNanos = deadlineNanos;
        return currentDeadlineNanos != NO_DEADLINE && nowNanos - currentDeadlineNanos > 0;
    }

    boolean isClosed() {
        return socket.isClosed();
    }

    /** Makes the current or next read fail with 57P01, while writes still work. May be called from any thread. */
    void stopReading() {
        readingStopped = true;
        try {
            socket.shutdownInput();
        } catch (IOException exception) {
            closeSocket();
        }
    }

    /** Ends the output, and discards the input until the client closes it. A reset could keep the client from reading its last error. */
    void closeGracefully() {
        try {
            deadlineNanos = System.nanoTime() + LINGER_TIMEOUT.toNanos();
            socket.shutdownOutput();
            socketInput.transferTo(OutputStream.nullOutputStream());
        } catch (IOException exception) {
            LOG.debug("the connection of {} ended while it was closing", socket.getRemoteSocketAddress(), exception);
        }
        closeSocket();
    }

    /** May be called from any thread. */
    void closeSocket() {
        registration.close();
        try {
            socket.close();
        } catch (IOException exception) {
            LOG.debug("cannot close the socket of {}", socket.getRemoteSocketAddress(), exception);
        }
    }

    private WharfException closeAfterFailure(@Nullable IOException cause) {
        closeSocket();
        return new WharfException(SqlState.CONNECTION_FAILURE, "connection to client lost", cause);
    }

    static WharfException createShutdownError() {
        return new WharfException(SqlState.ADMIN_SHUTDOWN, "terminating connection because the node is shutting down");
    }

    /** Reports {@link #stopReading} as a timeout, because TLS 1.2 closes its output at the end of its input, and after any other error. */
    private final class EncryptedInput extends FilterInputStream {
        EncryptedInput() {
            super(socketInput);
        }

        @Override
        public int read(byte[] bytes, int offset, int maxLength) throws IOException {
            int count = super.read(bytes, offset, maxLength);
            if (count < 0 && readingStopped) {
                throw new SocketTimeoutException("the socket's input was shut down");
            }
            return count;
        }
    }

    String getClientAddress() {
        return socket.getInetAddress().getHostAddress();
    }
}
