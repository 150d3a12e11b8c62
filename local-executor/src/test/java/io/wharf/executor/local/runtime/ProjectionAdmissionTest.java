package io.wharf.executor.local.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ProjectionAdmissionTest {
    private static final long VERY_LARGE_WORK = ProjectionAdmission.MAX_MEDIUM_WORK + 1;

    /** It has one permit in each costly lane. */
    private final ProjectionAdmission admission = new ProjectionAdmission(4);

    private boolean read(long work, Cancellation cancellation, Runnable afterWork) {
        ProjectionAdmission.Run run = admission.startRun(cancellation);
        return run.callRead(() -> run.callRead(() -> {
            run.addWork(work);
            afterWork.run();
            return true;
        }));
    }

    /** Returns once the read waits. */
    private FutureTask<Boolean> startRead(long work, Cancellation cancellation, Runnable afterWork)
            throws InterruptedException {
        FutureTask<Boolean> task = new FutureTask<>(() -> read(work, cancellation, afterWork));
        Thread thread = Thread.ofPlatform().daemon().start(task);
        while (thread.getState() != Thread.State.WAITING && !task.isDone()) {
            Thread.sleep(1);
        }
        return task;
    }

    @Test
    void letsCheaperReadsPassThoseThatWait() throws Exception {
        CompletableFuture<Void> release = new CompletableFuture<>();
        FutureTask<Boolean> running = startRead(VERY_LARGE_WORK, new Cancellation(), release::join);
        Cancellation cancellation = new Cancellation();
        FutureTask<Boolean> cancelled = startRead(VERY_LARGE_WORK, cancellation, () -> {});
        FutureTask<Boolean> waiting = startRead(VERY_LARGE_WORK, new Cancellation(), () -> {});

        assertThat(read(1, new Cancellation(), () -> {})).isTrue();
        assertThat(read(ProjectionAdmission.MAX_MEDIUM_WORK, new Cancellation(), () -> {}))
                .isTrue();
        cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "cancelled"));
        assertThatThrownBy(cancelled::get).hasRootCauseMessage("cancelled");
        assertThat(waiting).isNotDone();

        release.complete(null);
        assertThat(running.get()).isTrue();
        assertThat(waiting.get()).isTrue();
        assertThat(read(VERY_LARGE_WORK, new Cancellation(), () -> {})).isTrue();
    }
}
