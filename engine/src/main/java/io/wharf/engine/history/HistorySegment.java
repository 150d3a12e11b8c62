package io.wharf.engine.history;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.catalog.JsonObjects;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** One stored object of the history, which its node replaces as it grows. */
record HistorySegment(String nodeId, String groupName, List<HistoryEntry> entries) {
    static final String KEY_PREFIX = "query-history/";
    static final Duration MAX_DURATION = Duration.ofHours(1);

    /** Returns the beginning of the keys of the segments that start at {@code time}. Keys have the order of their times. */
    static String formatKeyPrefix(Instant time) {
        return KEY_PREFIX + Strings.padStart(Long.toString(Math.max(0, time.getEpochSecond())), 11, '0');
    }

    static HistorySegment decodeSegment(String key, ByteString content) {
        try (InputStream input = new GZIPInputStream(content.newInput())) {
            return JsonObjects.decodeValue(key, ByteString.readFrom(input), HistorySegment.class);
        } catch (IOException error) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "object %s is damaged: %s".formatted(key, error.getMessage()), error);
        }
    }

    ByteString encodeSegment() {
        ByteString.Output content = ByteString.newOutput();
        try (OutputStream output = new GZIPOutputStream(content)) {
            JsonObjects.encodeValue(this).writeTo(output);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return content.toByteString();
    }

    /** Returns the row of {@code wharf_query_history}. */
    Map<String, Object> describeEntry(HistoryEntry entry) {
        HistoryEntry.Key key = entry.key();
        HistoryEntry.Usage usage = entry.usage();
        ImmutableMap.Builder<String, Object> row = ImmutableMap.<String, Object>builder()
                .put("kind", key.kind().name().toLowerCase(Locale.ROOT))
                .put("node_id", nodeId)
                .put("group_name", groupName)
                .put("datname", key.databaseName())
                .put("usename", key.userName())
                .put("query", key.text())
                .put(
                        "queryid",
                        Hashing.farmHashFingerprint64()
                                .hashUnencodedChars(key.text())
                                .asLong())
                .put("first_start", usage.startMicros())
                .put("last_end", usage.endMicros())
                .put("calls", usage.callCount())
                .put("total_ms", usage.totalMicros() / 1e3)
                .put("min_ms", usage.minMicros() / 1e3)
                .put("max_ms", usage.maxMicros() / 1e3)
                .put("cpu_ms", usage.cpuMicros() / 1e3)
                .put("rows", usage.rowCount())
                .put("fetched_bytes", usage.fetchedBytes());
        return (key.errorCode().isEmpty() ? row : row.put("error_code", key.errorCode())).buildOrThrow();
    }
}
