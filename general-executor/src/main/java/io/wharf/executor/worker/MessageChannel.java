package io.wharf.executor.worker;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** One end of a connection between a node and its worker. Any thread may send or close; one at a time receives. */
final class MessageChannel implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;

    private final SocketChannel socket;
    private final InputStream input;
    private final OutputStream output;

    MessageChannel(SocketChannel socket) {
        this.socket = socket;
        input = new BufferedInputStream(Channels.newInputStream(socket), BUFFER_BYTES);
        output = new BufferedOutputStream(Channels.newOutputStream(socket), BUFFER_BYTES);
    }

    /** Writes the bytes that precede the node's first message. */
    void sendToken(String token) throws IOException {
        output.write(token.getBytes(StandardCharsets.US_ASCII));
    }

    boolean verifyToken(String token) throws IOException {
        return MessageDigest.isEqual(token.getBytes(StandardCharsets.US_ASCII), input.readNBytes(token.length()));
    }

    synchronized void sendMessage(WorkerMessage message) throws IOException {
        MessageSerialization.writeValue(output, message);
    }

    WorkerMessage receiveMessage() throws IOException {
        return MessageSerialization.readValue(input, WorkerMessage.class);
    }

    boolean isOpen() {
        return socket.isOpen();
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
