package io.wharf.store.s3;

import com.google.common.base.CharMatcher;
import com.google.common.base.Stopwatch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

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
                        // A body without a declared length just ends when its connection closes.
                        .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                        // The response ends within a header such as Last-Modified.
                        .retryOnExceptionOrCauseInstanceOf(DateTimeParseException.class)
                        .build())
                .addExecutionInterceptor(new TimeoutInterceptor(timeout))
                .addExecutionInterceptor(new XmlBodyReader())
                .addExecutionInterceptor(new EtagChecker())
                .build();
    }

    /** Returns whether the HTTP client detects a truncated body. Otherwise the body just ends when its connection closes. */
    static boolean isFramed(SdkHttpResponse response) {
        return response.firstMatchingHeader("Content-Length").isPresent()
                || response.firstMatchingHeader("Transfer-Encoding")
                        .filter("chunked"::equalsIgnoreCase)
                        .isPresent();
    }

    /** Repeats a request whose response ends before the end of its ETag. The HTTP client accepts truncated headers. */
    private static final class EtagChecker implements ExecutionInterceptor {
        private static final Set<Class<?>> REQUEST_CLASSES = Set.of(
                GetObjectRequest.class, HeadObjectRequest.class, PutObjectRequest.class, UploadPartRequest.class);

        @Override
        public Optional<InputStream> modifyHttpResponseContent(
                Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
            if (REQUEST_CLASSES.contains(context.request().getClass())
                    && context.httpResponse().isSuccessful()) {
                String etag = context.httpResponse().firstMatchingHeader("ETag").orElse("");
                if (etag.isEmpty() || CharMatcher.is('"').countIn(etag) == 1) {
                    if (context.responseBody().orElse(null) instanceof Abortable body) {
                        body.abort();
                    }
                    throw RetryableException.create("the response has no complete ETag header");
                }
            }
            return context.responseBody();
        }
    }

    /** Reads an XML body before its parser does, which takes an empty one as a success, and does not retry some lost connections. */
    private static final class XmlBodyReader implements ExecutionInterceptor {
        private static final Set<Class<?>> REQUEST_CLASSES = Set.of(
                CompleteMultipartUploadRequest.class,
                CopyObjectRequest.class,
                CreateMultipartUploadRequest.class,
                DeleteObjectsRequest.class,
                ListObjectsV2Request.class);

        @Override
        public Optional<InputStream> modifyHttpResponseContent(
                Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
            // Only its body tells a missing key from a missing bucket. The status of any other error is final.
            boolean isNotFound = context.request() instanceof GetObjectRequest
                    && context.httpResponse().statusCode() == HttpStatusCode.NOT_FOUND;
            if (!isNotFound
                    && !(REQUEST_CLASSES.contains(context.request().getClass())
                            && context.httpResponse().isSuccessful())) {
                return context.responseBody();
            }
            try (InputStream body = context.responseBody().orElseGet(InputStream::nullInputStream)) {
                byte[] content = body.readAllBytes();
                boolean isTruncated = isNotFound
                        ? !isFramed(context.httpResponse())
                                && !new String(content, StandardCharsets.ISO_8859_1).contains("</Error>")
                        : content.length == 0;
                if (isTruncated) {
                    throw RetryableException.create("the response ends before the end of its XML body");
                }
                return Optional.of(new ByteArrayInputStream(content));
            } catch (IOException exception) {
                throw RetryableException.create("cannot read the response's body", exception);
            }
        }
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
