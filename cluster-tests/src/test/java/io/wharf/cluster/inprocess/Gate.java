package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;

/** Pauses the threads that pass it until a test opens it. */
final class Gate {
    private final CountDownLatch reached = new CountDownLatch(1);
    private final CountDownLatch opened = new CountDownLatch(1);

    void passGate() {
        reached.countDown();
        Uninterruptibles.awaitUninterruptibly(opened);
    }

    void awaitArrival() {
        assertThat(Uninterruptibles.awaitUninterruptibly(reached, InProcessCluster.TIMEOUT))
                .as("a thread reached the gate")
                .isTrue();
    }

    void openGate() {
        opened.countDown();
    }
}
