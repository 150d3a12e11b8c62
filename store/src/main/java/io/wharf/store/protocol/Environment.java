package io.wharf.store.protocol;

import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Time, randomness and the network, as the protocol sees them. The protocol blocks only in these methods, so a
 * simulation can run it deterministically. An interrupted wait throws {@link io.wharf.store.StoreUnavailableException}.
 */
public interface Environment {
    /** A node's reply to the request with {@code tag}. A transport failure is a reply with the code UNREACHABLE. */
    record Response(int node, long tag, Reply reply) {
        public boolean isOk() {
            return reply.getCode() == Reply.Code.OK;
        }
    }

    /** A set of concurrent requests of one thread. Responses that are not taken are discarded. */
    interface Exchange {
        void sendRequest(List<Integer> nodes, Request request, long tag);

        default void sendRequest(List<Integer> nodes, Request request) {
            sendRequest(nodes, request, 0);
        }

        /** Returns the next response, or null at {@code deadlineNanos}. */
        @Nullable
        Response takeResponse(long deadlineNanos);
    }

    Exchange openExchange();

    /** Makes {@code node} reachable at {@code address}, a {@code host:port}, unless its address is known already. */
    default void registerNode(int node, String address) {}

    /** Returns the {@code host:port} that this process's configuration has for {@code node}. */
    default Optional<String> findConfiguredAddress(int node) {
        return Optional.empty();
    }

    /** Returns whether {@code node} has served a request so recently that it will probably serve the next. */
    default boolean hasJustAnswered(int node) {
        return false;
    }

    /** Returns monotonic time. Only liveness depends on it. */
    long getTimeNanos();

    long drawRandomLong();

    default void sleepNanos(long durationNanos) {
        openExchange().takeResponse(getTimeNanos() + durationNanos);
    }

    /** Returns a uniformly random duration below {@code bound}. */
    default Duration drawDuration(Duration bound) {
        return Duration.ofNanos(Math.floorMod(drawRandomLong(), bound.toNanos()));
    }
}
