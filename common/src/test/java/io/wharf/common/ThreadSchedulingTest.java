package io.wharf.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadSchedulingTest {
    @Test
    void lowersThePriorityOfOnlyTheBulkThread() throws Exception {
        int initialNice = readNiceValue();
        FutureTask<Integer> bulkNice = new FutureTask<>(ThreadSchedulingTest::readNiceValue);
        ThreadScheduling.BULK
                .wrapFactory(Thread.ofPlatform().factory())
                .newThread(bulkNice)
                .start();

        assertThat(bulkNice.get()).isEqualTo(Math.min(initialNice + 7, 19));
        assertThat(readNiceValue()).isEqualTo(initialNice);
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(')')))
                .get(17));
    }
}
