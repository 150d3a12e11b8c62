package io.wharf.store;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** The range semantics of {@link ObjectStore#getRange}. */
public final class ByteRanges {
    private static final int MAX_CONCURRENT_READS = 32;

    private ByteRanges() {}

    /** Returns the results of {@code reader} for all of {@code ranges}, or empty if one of them is. An interrupt ends all reads. */
    public static Optional<List<ByteString>> readConcurrently(
            List<ObjectStore.Range> ranges, Function<ObjectStore.Range, Optional<ByteString>> reader) {
        List<ByteString> contents = mapConcurrently(ranges, reader).stream()
                .flatMap(Optional::stream)
                .toList();
        return contents.size() == ranges.size() ? Optional.of(contents) : Optional.empty();
    }

    /** Returns the result of {@code reader} for each of {@code ranges}. An interrupt ends all reads, which {@code Gatherers.mapConcurrent} would ignore. */
    public static <T, R> List<R> mapConcurrently(List<T> ranges, Function<T, R> reader) {
        if (ranges.size() <= 1) {
            return ranges.stream().map(reader).toList();
        }
        ExecutorService threads = Executors.newFixedThreadPool(
                MAX_CONCURRENT_READS, Thread.ofVirtual().factory());
        try {
            List<Future<R>> reads = ranges.stream()
                    .map(range -> threads.submit(() -> reader.apply(range)))
                    .toList();
            List<R> contents = new ArrayList<>(reads.size());
            for (Future<R> read : reads) {
                contents.add(read.get());
            }
            return contents;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new StoreUnavailableException(
                    "interrupted while reading %d ranges".formatted(ranges.size()), exception);
        } catch (ExecutionException exception) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(exception.getCause()));
            throw new IllegalStateException(exception);
        } finally {
            var _ = threads.shutdownNow();
        }
    }

    /** Returns how many of {@code length} bytes from {@code offset} exist in an object of {@code sizeBytes}. */
    public static int clampLength(long sizeBytes, long offset, int length) {
        if (offset < 0 || length < 0) {
            throw new IllegalArgumentException("offset " + offset + " and length " + length + " must not be negative");
        }
        return Math.clamp(sizeBytes - offset, 0, length);
    }

    public static ByteString sliceContent(ByteString content, long offset, int length) {
        int byteCount = clampLength(content.size(), offset, length);
        return byteCount == 0 ? ByteString.EMPTY : content.substring((int) offset, (int) offset + byteCount);
    }
}
