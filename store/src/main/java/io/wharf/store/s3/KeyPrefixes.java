package io.wharf.store.s3;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A key prefix names the same warehouse with and without its trailing slash. Stored keys may have either form. */
final class KeyPrefixes {
    private static final Logger LOG = LoggerFactory.getLogger(KeyPrefixes.class);

    private KeyPrefixes() {}

    /**
     * Returns the form of the configured prefix under which {@code markerKey} exists, preferring the configured form. A
     * new warehouse gets the form with one trailing slash.
     */
    static String resolvePrefix(S3Client client, S3Config config, String markerKey) {
        String name = CharMatcher.is('/').trimTrailingFrom(config.keyPrefix());
        String canonicalPrefix = getCanonicalPrefix(config);
        List<String> usedPrefixes = Stream.of(config.keyPrefix(), canonicalPrefix, name)
                .distinct()
                .filter(prefix -> hasMarker(client, config, prefix, markerKey))
                .toList();
        if (usedPrefixes.size() > 1) {
            LOG.warn("bucket {} has a warehouse under each of {}; opening the first", config.bucket(), usedPrefixes);
        }
        return usedPrefixes.isEmpty() ? canonicalPrefix : usedPrefixes.getFirst();
    }

    static String getCanonicalPrefix(S3Config config) {
        String name = CharMatcher.is('/').trimTrailingFrom(config.keyPrefix());
        return name.isEmpty() ? "" : name + "/";
    }

    private static boolean hasMarker(S3Client client, S3Config config, String prefix, String markerKey) {
        try {
            // Unlike HEAD, GET returns an error code that distinguishes a missing key from a missing bucket.
            client.getObjectAsBytes(request -> request.bucket(config.bucket()).key(prefix + markerKey));
            return true;
        } catch (NoSuchKeyException e) {
            return false;
        } catch (S3Exception e) {
            // A policy may allow only the configured prefix.
            if (e.statusCode() == HttpStatusCode.FORBIDDEN && !prefix.startsWith(config.keyPrefix())) {
                return false;
            }
            throw e;
        }
    }
}
