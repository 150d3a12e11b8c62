package io.wharf.bench.harness;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the checks of a run have found: wrong answers, and requests that failed. Thread-safe. */
public final class Findings {
    private static final Logger LOGGER = LoggerFactory.getLogger(Findings.class);
    private static final int MAX_EXAMPLE_COUNT = 30;
    private static final int MAX_EXAMPLE_LENGTH = 600;

    private final LongAdder checkedCount = new LongAdder();
    private final LongAdder wrongCount = new LongAdder();
    private final LongAdder failureCount = new LongAdder();
    private final Map<String, String> examples = new LinkedHashMap<>();

    /** Records the check of one answer. {@code problem} is null if the answer is right. */
    public void reportAnswer(String source, @Nullable String problem) {
        checkedCount.increment();
        if (problem != null) {
            wrongCount.increment();
            LOGGER.warn("wrong answer of {}: {}", source, problem);
            addExample("wrong answer: " + source, problem);
        }
    }

    public void checkCount(String source, long expected, long actual) {
        reportAnswer(source, expected == actual ? null : "expected " + expected + ", but got " + actual);
    }

    public void reportFailure(String source, String message) {
        failureCount.increment();
        addExample("failure: " + source, message);
    }

    /** Adds the checked and wrong answers of {@code other}, and its examples if an answer was wrong. */
    public void addAnswers(Findings other) {
        checkedCount.add(other.checkedCount.sum());
        wrongCount.add(other.wrongCount.sum());
        if (other.wrongCount.sum() > 0) {
            other.examples.forEach(this::addExample);
        }
    }

    public boolean isClean() {
        return wrongCount.sum() == 0 && failureCount.sum() == 0;
    }

    synchronized void addToReport(Report report) {
        report.addValue("checked_answers", checkedCount.sum());
        report.addValue("wrong_answers", wrongCount.sum());
        report.addValue("failed_requests", failureCount.sum());
        examples.forEach((source, message) -> report.addProblem(source + ": " + message));
    }

    /** Keeps the first problem of each source. */
    private synchronized void addExample(String source, String message) {
        if (examples.size() < MAX_EXAMPLE_COUNT) {
            examples.putIfAbsent(source, message.substring(0, Math.min(message.length(), MAX_EXAMPLE_LENGTH)));
        }
    }
}
