package io.wharf.store.s3;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.retries.api.BackoffStrategy;

/** How the SDK repeats throttled and failed requests. No attempt starts later than {@code timeout} after the first. */
record RetryPolicy(int maxAttemptCount, Duration firstDelay, Duration maxDelay, Duration timeout) {
    /** For the log and the catalog. The delays total about 1 s, which is within the time that an owner may take for a put. */
    static final RetryPolicy LOG =
            new RetryPolicy(14, Duration.ofMillis(10), Duration.ofMillis(200), Duration.ofSeconds(5));

    /** For data objects. The delays total about 10 s. */
    static final RetryPolicy DATA =
            new RetryPolicy(16, Duration.ofMillis(40), Duration.ofSeconds(2), Duration.ofSeconds(35));

    private static final ExecutionAttribute<Stopwatch> STOPWATCH = new ExecutionAttribute<>("WharfStopwatch");

    ClientOverrideConfiguration applyPolicy(ClientOverrideConfiguration configuration, Runnable throttlingListener) {
        BackoffStrategy backoff = BackoffStrategy.exponentialDelay(firstDelay, maxDelay);
        return configuration.toBuilder()
                .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                        .maxAttempts(maxAttemptCount)
                        // The SDK's retry quota would end all retries during a burst of throttling.
                        .circuitBreakerEnabled(false)
                        .backoffStrategy(backoff)
                        .throttlingBackoffStrategy(attempt -> {
                            throttlingListener.run();
                            return backoff.computeDelay(attempt);
                        })
                        // The SDK reports a connection that closes within an XML body as a parse error.
                        .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                        .build())
                .addExecutionInterceptor(new TimeoutInterceptor(timeout))
                .build();
    }

    private record TimeoutInterceptor(Duration timeout) implements ExecutionInterceptor {
        @Override
        public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
            attributes.putAttributeIfAbsent(STOPWATCH, Stopwatch.createStarted());
            if (attributes.getAttribute(STOPWATCH).elapsed().compareTo(timeout) > 0) {
                throw NonRetryableException.create("no attempt succeeded within " + timeout.toSeconds() + " s");
            }
        }
    }
}
