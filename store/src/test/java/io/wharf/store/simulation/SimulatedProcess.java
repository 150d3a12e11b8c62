package io.wharf.store.simulation;

import io.wharf.store.proto.Request;
import io.wharf.store.protocol.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;

/** One run of a client or storage process, which can be paused at any wait and killed. */
final class SimulatedProcess implements Environment {
    private final EventLoop loop;
    private final SimulatedNetwork network;
    private final Random random;
    private final int host;
    private final List<EventLoop.Coroutine> coroutines = new ArrayList<>();
    private long pauseEndNanos;
    private boolean alive = true;

    SimulatedProcess(EventLoop loop, SimulatedNetwork network, Random random, int host) {
        this.loop = loop;
        this.network = network;
        this.random = random;
        this.host = host;
    }

    void startThread(Runnable body) {
        coroutines.removeIf(EventLoop.Coroutine::isFinished);
        coroutines.add(loop.new Coroutine(body));
        scheduleAction(0, coroutines.getLast()::resumeExecution);
    }

    /** Runs {@code action} after the delay and any pause, unless the process is killed first. */
    void scheduleAction(long delayNanos, Runnable action) {
        loop.scheduleAction(delayNanos, () -> {
            if (alive && loop.getTimeNanos() < pauseEndNanos) {
                scheduleAction(pauseEndNanos - loop.getTimeNanos(), action);
            } else if (alive) {
                action.run();
            }
        });
    }

    void pauseProcess(long durationNanos) {
        pauseEndNanos = loop.getTimeNanos() + durationNanos;
    }

    void killProcess() {
        alive = false;
        coroutines.forEach(EventLoop.Coroutine::killExecution);
    }

    @Override
    public long getTimeNanos() {
        return loop.getTimeNanos();
    }

    @Override
    public long drawRandomLong() {
        return random.nextLong();
    }

    @Override
    public Exchange openExchange() {
        return new SimulatedExchange();
    }

    private final class SimulatedExchange implements Exchange {
        private final Queue<Response> responses = new ArrayDeque<>();
        private EventLoop.Coroutine waiter;

        @Override
        public void sendRequest(List<Integer> nodes, Request request, long tag) {
            for (int node : nodes) {
                network.callNode(
                        host,
                        node,
                        request,
                        reply -> scheduleAction(0, () -> {
                            responses.add(new Response(node, tag, reply));
                            wakeWaiter();
                        }));
            }
        }

        @Override
        public Response takeResponse(long deadlineNanos) {
            if (responses.isEmpty()) {
                scheduleAction(deadlineNanos - getTimeNanos(), this::wakeWaiter);
            }
            while (responses.isEmpty() && getTimeNanos() < deadlineNanos) {
                waiter = loop.getRunningCoroutine();
                waiter.suspendExecution();
                waiter = null;
            }
            return responses.poll();
        }

        private void wakeWaiter() {
            if (waiter != null) {
                waiter.resumeExecution();
            }
        }
    }
}
