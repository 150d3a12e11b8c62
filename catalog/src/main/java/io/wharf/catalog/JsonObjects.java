package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.common.UniqueIds;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;

/**
 * Stores records as versioned JSON objects: {@code {"formatVersion": 1, "value": {...}, "writeId": "...", "crc32c": N}}. The random
 * {@code writeId} keeps an object from returning to earlier bytes, whose S3 ETag a delayed conditional write would match.
 * {@code crc32c} covers the bytes before its field. Both are optional in stored objects.
 */
public final class JsonObjects {
    /** A value that may need a later {@link ClusterFormat} than that of the previous release, which refuses it by its version. */
    public interface Versioned {
        int getFormatVersion();
    }

    /** Only the lists of relations, which are stored in the log, have details. */
    @JsonIgnoreProperties("details")
    private interface StoredAccessList {}

    private static final String CHECKSUM_FIELD = "crc32c";
    private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(100).toNanos();
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setVisibility(PropertyAccessor.ALL, JsonAutoDetect.Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .setVisibility(PropertyAccessor.CREATOR, JsonAutoDetect.Visibility.ANY)
            .addMixIn(AccessList.class, StoredAccessList.class)
            .registerModule(new SimpleModule()
                    .addSerializer(ByteString.class, new StdDelegatingSerializer(new ByteStringToArray()))
                    .addDeserializer(ByteString.class, new StdDelegatingDeserializer<>(new ArrayToByteString())));

    private final ObjectStore store;

    public JsonObjects(ObjectStore store) {
        this.store = store;
    }

    public <T> Optional<T> readValue(String key, Class<T> type) {
        return store.getObject(key).map(object -> decodeValue(key, object.content(), type));
    }

    /** Like {@link #readValue}, for a caller that discards a damaged object. It throws XX001 only if a second read is damaged too. */
    public <T> Optional<T> readValueConfirmingDamage(String key, Class<T> type) {
        try {
            return readValue(key, type);
        } catch (WharfException e) {
            if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
                throw e;
            }
            return readValue(key, type);
        }
    }

    public void writeValue(String key, Object value) {
        store.putObject(key, encodeValue(value));
    }

    /**
     * Replaces the value by compare-and-swap, and returns the result. An absent object reads as {@code initialValue}.
     * {@code update} may run again, also on its own result, so it must be idempotent. An unchanged value is not
     * written.
     */
    public <T> T updateValue(String key, Class<T> type, T initialValue, UnaryOperator<T> update) {
        for (long backoffNanos = 1_000_000; ; backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS)) {
            Optional<ObjectStore.StoredObject> stored = store.getObject(key);
            T current = stored.map(object -> decodeValue(key, object.content(), type))
                    .orElse(initialValue);
            T updated = update.apply(current);
            if (updated.equals(current)) {
                return current;
            }
            ByteString content = encodeValue(updated);
            Optional<String> etag = stored.isPresent()
                    ? store.putObjectIfMatch(key, stored.get().etag(), content)
                    : store.putObjectIfAbsent(key, content);
            if (etag.isPresent()) {
                return updated;
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(backoffNanos));
        }
    }

    public static ByteString encodeValue(Object value) {
        return encodeValue(
                value,
                value instanceof Versioned versioned ? versioned.getFormatVersion() : ClusterFormat.PREVIOUS_VERSION);
    }

    /** The releases that do not support {@code formatVersion} refuse the result. */
    public static ByteString encodeValue(Object value, int formatVersion) {
        try {
            byte[] envelope = MAPPER.writeValueAsBytes(MAPPER.createObjectNode()
                    .put("formatVersion", formatVersion)
                    .putPOJO("value", value)
                    .put("writeId", UniqueIds.generateId()));
            ByteString fields = ByteString.copyFrom(envelope, 0, envelope.length - 1);
            return fields.concat(formatTrailer(computeChecksum(fields)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T decodeValue(String key, ByteString content, Class<T> type) {
        try {
            JsonNode root = MAPPER.readTree(content.newInput());
            if (root.has(CHECKSUM_FIELD)) {
                int checksum = root.get(CHECKSUM_FIELD).asInt();
                if (computeChecksum(content.substring(
                                0, content.size() - formatTrailer(checksum).size()))
                        != checksum) {
                    throw new WharfException(
                            SqlState.DATA_CORRUPTED, "object %s does not match its checksum".formatted(key));
                }
            }
            int formatVersion = root.path("formatVersion").asInt();
            if (formatVersion < ClusterFormat.INITIAL_VERSION) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED, "object %s has no valid formatVersion".formatted(key));
            }
            ClusterFormat.checkSupported("object " + key, formatVersion);
            return MAPPER.treeToValue(root.get("value"), type);
        } catch (IOException e) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "object %s is not a valid %s".formatted(key, type.getSimpleName()), e);
        }
    }

    private static ByteString formatTrailer(int checksum) {
        return ByteString.copyFromUtf8(",\"" + CHECKSUM_FIELD + "\":" + checksum + "}");
    }

    private static int computeChecksum(ByteString fields) {
        return Hashing.crc32c().hashBytes(fields.asReadOnlyByteBuffer()).asInt();
    }

    private static final class ByteStringToArray extends StdConverter<ByteString, byte[]> {
        @Override
        public byte[] convert(ByteString value) {
            return value.toByteArray();
        }
    }

    private static final class ArrayToByteString extends StdConverter<byte[], ByteString> {
        @Override
        public ByteString convert(byte[] value) {
            return ByteString.copyFrom(value);
        }
    }
}
