package io.wharf.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One commit finishes in each millisecond. */
class CommitAdmissionTest {
    private long nowNanos;
    private long bytesPerCommit = CommitAdmission.GUARANTEED_BYTES / 100;
    private int commitCount;
    private int refusalCount;
    private final CommitAdmission admission = new CommitAdmission(() -> commitCount * bytesPerCommit, new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void boundsTheQueueAtTwiceTheCapacity() {
        runLoad(2, Duration.ofSeconds(30));
        assertThat(commitCount).isBetween(1, CommitAdmission.GUARANTEED_COMMIT_COUNT + 1);
    }

    @Test
    void admitsABurst() {
        runLoad(1, Duration.ofSeconds(20));
        runLoad(4, Duration.ofMillis(500));
        assertThat(refusalCount).isZero();
    }

    @Test
    void admitsAnyNumberOfTinyCommits() {
        bytesPerCommit = 1;
        runLoad(2, Duration.ofSeconds(30));
        assertThat(refusalCount).isZero();
    }

    private void runLoad(int writesPerMillisecond, Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis++) {
            for (int index = 0; index < writesPerMillisecond; index++) {
                try {
                    admission.admitWrite();
                    admission.startCommit();
                    commitCount++;
                } catch (WharfException refusal) {
                    assertThat(refusal.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
                    refusalCount++;
                }
            }
            nowNanos += Duration.ofMillis(1).toNanos();
            admission.finishCommit();
            commitCount--;
        }
    }
}
