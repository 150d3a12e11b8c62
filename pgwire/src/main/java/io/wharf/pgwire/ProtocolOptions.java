package io.wharf.pgwire;

import com.sun.management.UnixOperatingSystemMXBean;
import io.wharf.common.memory.MemoryUse;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link ProtocolServer}.
 *
 * @param maxUnauthenticatedCount the number of connections that may be between accept and login at one time
 * @param writeTimeout how long a client may leave a response unread before it is disconnected
 * @param tlsContext null to refuse TLS; otherwise clients on other hosts must use it
 * @param maxMessageHeapBytes the heap for the large messages of all connections, and for the unnamed statements and portals made from them
 */
public record ProtocolOptions(
        InetSocketAddress listenAddress,
        int maxConnectionCount,
        int maxUnauthenticatedCount,
        Duration authenticationTimeout,
        Duration writeTimeout,
        @Nullable SSLContext tlsContext,
        long maxMessageHeapBytes) {
    public static ProtocolOptions createDefault(
            InetSocketAddress listenAddress, int maxConnectionCount, @Nullable SSLContext tlsContext) {
        return new ProtocolOptions(
                listenAddress,
                maxConnectionCount,
                4096,
                Duration.ofSeconds(30),
                Duration.ofMinutes(5),
                tlsContext,
                MemoryUse.MESSAGES.getLimitBytes());
    }

    /** Returns {@code connectionCount}, or fewer if that would leave the process less than a tenth of its file descriptors. */
    public static int limitByFileDescriptors(int connectionCount) {
        long descriptorCount = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        return (int) Math.min(connectionCount, descriptorCount / 10 * 9);
    }
}
