package io.wharf.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;

/**
 * Consecutive loopback ports for one cluster. They lie below the ephemeral range, so that no other socket takes the
 * port of a stopped node. Listening on the base port, which no node uses, keeps concurrent tests apart.
 */
public record PortRange(ServerSocket reservation) implements AutoCloseable {
    private static final int FIRST_BASE_PORT = 23_200;
    private static final int LAST_BASE_PORT = 25_960;
    private static final int PORT_COUNT = 40;

    public static PortRange reservePorts() throws IOException {
        for (int basePort = FIRST_BASE_PORT; basePort <= LAST_BASE_PORT; basePort += PORT_COUNT) {
            Optional<ServerSocket> reservation = tryListen(basePort);
            if (reservation.isPresent()) {
                if (areFree(basePort + 1, basePort + PORT_COUNT)) {
                    return new PortRange(reservation.get());
                }
                reservation.get().close();
            }
        }
        throw new IOException("no " + PORT_COUNT + " free ports between " + FIRST_BASE_PORT + " and " + LAST_BASE_PORT);
    }

    public int getBasePort() {
        return reservation.getLocalPort();
    }

    @Override
    public void close() {
        try {
            reservation.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static boolean areFree(int firstPort, int endPort) throws IOException {
        for (int port = firstPort; port < endPort; port++) {
            Optional<ServerSocket> socket = tryListen(port);
            if (socket.isEmpty()) {
                return false;
            }
            socket.get().close();
        }
        return true;
    }

    private static Optional<ServerSocket> tryListen(int port) throws IOException {
        try {
            return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        } catch (BindException portInUse) {
            return Optional.empty();
        }
    }
}
