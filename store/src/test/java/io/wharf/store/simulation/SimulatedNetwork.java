package io.wharf.store.simulation;

import com.google.common.collect.Iterables;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Delivers messages with loss, duplication, long-tailed delays and one-way partitions. Hosts are storage nodes, witnesses, then clients. */
final class SimulatedNetwork {
    private final EventLoop loop;
    private final Random random;
    private final List<SimulatedNode> nodes;
    private final PlantedBug bug;
    private final Map<List<Integer>, Long> cutEndNanos = new HashMap<>();
    private Predicate<Request> dropFilter = _ -> false;
    private BiConsumer<Integer, Request> requestListener = (_, _) -> {};
    private UnaryOperator<Reply> replyMapper = UnaryOperator.identity();
    private double lossProbability;
    private double longDelayProbability;

    SimulatedNetwork(EventLoop loop, Random random, List<SimulatedNode> nodes, PlantedBug bug) {
        this.loop = loop;
        this.random = random;
        this.nodes = nodes;
        this.bug = bug;
        lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.03);
        longDelayProbability = random.nextDouble(0.1);
    }

    void cutLink(int sender, int receiver, long durationNanos) {
        cutEndNanos.put(List.of(sender, receiver), loop.getTimeNanos() + durationNanos);
    }

    /** Loses each request that satisfies {@code filter}, also after {@link #healNetwork}. */
    void dropRequests(Predicate<Request> filter) {
        dropFilter = filter;
    }

    /** {@code listener} receives each request with the host that sends it. */
    void setRequestListener(BiConsumer<Integer, Request> listener) {
        requestListener = listener;
    }

    void setReplyMapper(UnaryOperator<Reply> mapper) {
        replyMapper = mapper;
    }

    void healNetwork() {
        cutEndNanos.clear();
        lossProbability = 0;
        longDelayProbability = 0;
    }

    void callNode(int host, int nodeIndex, Request request, Consumer<Reply> replyConsumer) {
        requestListener.accept(host, request);
        if (dropFilter.test(request)) {
            return;
        }
        int node = Iterables.indexOf(nodes, candidate -> candidate.getNodeIndex() == nodeIndex);
        AtomicBoolean replied = new AtomicBoolean();
        Runnable delivery = () -> nodes.get(node)
                .receiveRequest(
                        bug.alterRequest(request, nodes.get(node).getMap()),
                        reply -> sendMessage(node, host, () -> {
                            if (!replied.getAndSet(true)) {
                                replyConsumer.accept(bug.alterReply(
                                        request,
                                        replyMapper.apply(reply),
                                        nodes.get(node).getMap()));
                            }
                        }));
        sendMessage(host, node, delivery);
        if (random.nextDouble() < lossProbability) {
            sendMessage(host, node, delivery);
        }
    }

    private void sendMessage(int sender, int receiver, Runnable delivery) {
        boolean isRemote = sender != receiver;
        if (isRemote
                && (random.nextDouble() < lossProbability
                        || loop.getTimeNanos() < cutEndNanos.getOrDefault(List.of(sender, receiver), 0L))) {
            return;
        }
        boolean isDelayed = random.nextDouble() < (isRemote ? longDelayProbability : longDelayProbability / 10);
        loop.scheduleAction(random.nextLong(isDelayed ? 4_000_000L << random.nextInt(10) : 2_000_000), delivery);
    }
}
