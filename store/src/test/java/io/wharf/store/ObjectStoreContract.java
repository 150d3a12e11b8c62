package io.wharf.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.store.ObjectStore.ObjectPage;
import io.wharf.store.ObjectStore.ObjectSummary;
import io.wharf.store.ObjectStore.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviour that every {@link ObjectStore} must have. Each test uses a key prefix of its own. */
public abstract class ObjectStoreContract {
    private String prefix;
    private String key;
    private ObjectStore store;

    protected abstract ObjectStore getStore();

    @Test
    void reportsTheClocksOfItsServers() {
        long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        List<ObjectStore.ClockReading> readings = getStore().readClocks();
        long endMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

        assertThat(readings.isEmpty()).isEqualTo(getStore() instanceof InMemoryObjectStore);
        assertThat(readings)
                .allMatch(reading -> reading.earliestMicros() <= endMicros && reading.latestMicros() >= startMicros);
    }

    public static ByteString createRandomContent(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        new SplittableRandom(sizeBytes).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private static ByteString encodeText(Object text) {
        return ByteString.copyFromUtf8(text.toString());
    }

    private static <T> List<T> runConcurrently(int threadCount, IntFunction<T> task) throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<T> results = new ArrayList<>();
            for (Future<T> future : executor.invokeAll(IntStream.range(0, threadCount)
                    .<Callable<T>>mapToObj(index -> () -> task.apply(index))
                    .toList())) {
                results.add(future.get());
            }
            return results;
        }
    }

    @BeforeEach
    void openStore() {
        store = getStore();
        prefix = UUID.randomUUID() + "/";
        key = prefix + "key";
    }

    @Test
    void readsSeveralRangesInOrder() {
        List<ObjectStore.Range> ranges =
                List.of(new ObjectStore.Range(2_000_000, 50_000), new ObjectStore.Range(3, 10));
        assertThat(store.getRanges(key, ranges)).isEmpty();
        byte[] content = new byte[3_000_000];
        new Random(1).nextBytes(content);
        store.putObject(key, ByteString.copyFrom(content));
        assertThat(store.getRanges(key, ranges).orElseThrow())
                .containsExactly(ByteString.copyFrom(content, 2_000_000, 50_000), ByteString.copyFrom(content, 3, 10));
        CompletableFuture<@Nullable List<ByteString>> asyncRead = new CompletableFuture<>();
        if (store instanceof AsyncRangeReader reader && reader.tryStartRead(key, ranges, asyncRead::complete)) {
            assertThat(asyncRead.join()).isEqualTo(store.getRanges(key, ranges).orElseThrow());
        }
        Random random = new Random(2);
        for (int rangeCount = 1; rangeCount <= 64; rangeCount *= 4) {
            List<ObjectStore.Range> scattered = Stream.concat(
                            random.ints(rangeCount, 0, content.length)
                                    .mapToObj(offset -> new ObjectStore.Range(offset, 1 + offset % 20_000)),
                            Stream.of(new ObjectStore.Range(content.length - 4, rangeCount)))
                    .toList();
            assertThat(store.getRanges(key, scattered).orElseThrow())
                    .isEqualTo(scattered.stream()
                            .map(range -> ByteRanges.sliceContent(
                                    UnsafeByteOperations.unsafeWrap(content), range.offset(), range.length()))
                            .toList());
        }
    }

    @Test
    void reportsAbsentKey(@TempDir Path directory) {
        assertThat(store.getObject(key)).isEmpty();
        assertThat(store.getRange(key, 0, 1)).isEmpty();
        assertThat(store.getRange(key, 0, 0)).isEmpty();
        assertThat(store.getFile(key, directory.resolve("target"))).isFalse();
        assertThat(store.putObjectIfMatch(key, "0123456789abcdef", encodeText("new")))
                .isEmpty();
        store.deleteObject(key);
        assertThat(store.listAllObjects(prefix)).isEmpty();
    }

    @Test
    void enforcesWriteConditions() {
        String firstEtag = store.putObjectIfAbsent(key, encodeText("first")).orElseThrow();
        assertThat(store.putObjectIfAbsent(key, encodeText("second"))).isEmpty();
        String secondEtag =
                store.putObjectIfMatch(key, firstEtag, encodeText("second")).orElseThrow();
        assertThat(store.putObjectIfMatch(key, firstEtag, encodeText("third"))).isEmpty();
        assertThat(store.getObject(key)).contains(new StoredObject(encodeText("second"), secondEtag));
        String thirdEtag = store.putObject(key, encodeText("third"));
        assertThat(store.getObject(key)).contains(new StoredObject(encodeText("third"), thirdEtag));
    }

    @Test
    void createsDeletedKeyAgain() {
        String etag = store.putObject(key, encodeText("first"));
        store.deleteObject(key);
        assertThat(store.getObject(key)).isEmpty();
        assertThat(store.putObjectIfMatch(key, etag, encodeText("second"))).isEmpty();
        assertThat(store.putObjectIfAbsent(key, encodeText("third"))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 65_536, 1_048_577, 20_000_003})
    void roundTripsContentAndFiles(int sizeBytes, @TempDir Path directory) throws IOException {
        ByteString content = createRandomContent(sizeBytes);
        Path sourceFile = Files.write(directory.resolve("source"), content.toByteArray());
        store.putFile(prefix + "file", sourceFile);
        assertThat(store.putObjectIfAbsent(prefix + "object", content)).isPresent();
        assertThat(store.putObjectIfAbsent(prefix + "object", content.concat(content)))
                .isEmpty();
        for (String storedKey : List.of(prefix + "file", prefix + "object")) {
            assertThat(content.equals(store.getObject(storedKey).orElseThrow().content()))
                    .isTrue();
            Path targetFile = Files.writeString(directory.resolve("target"), "previous content");
            assertThat(store.getFile(storedKey, targetFile)).isTrue();
            assertThat(Files.mismatch(sourceFile, targetFile)).isEqualTo(-1);
            for (int offset : new int[] {0, sizeBytes / 3, Math.max(0, sizeBytes - 1), sizeBytes, sizeBytes + 9}) {
                for (int length : new int[] {0, 7, 2_500_000}) {
                    ByteString expected =
                            content.substring(Math.min(offset, sizeBytes), Math.min(offset + length, sizeBytes));
                    assertThat(expected.equals(
                                    store.getRange(storedKey, offset, length).orElseThrow()))
                            .as("offset %d, length %d", offset, length)
                            .isTrue();
                }
            }
        }
        assertThat(store.listAllObjects(prefix))
                .containsExactly(
                        new ObjectSummary(prefix + "file", sizeBytes), new ObjectSummary(prefix + "object", sizeBytes));
    }

    @Test
    void deletesManyKeysOfWhichSomeAreAbsentOrRepeated() {
        List<String> keys = IntStream.range(0, 80)
                .mapToObj(index -> prefix + "batch-" + index % 70)
                .toList();
        keys.subList(5, 60).forEach(batchKey -> store.putObject(batchKey, encodeText("content")));
        store.putObject(key, encodeText("kept"));

        store.deleteObjects(keys);

        assertThat(store.listAllObjects(prefix)).extracting(ObjectSummary::key).containsExactly(key);
    }

    @Test
    void listsPagesInOrderWithoutDeletedKeys() {
        List<String> keys = IntStream.range(0, 30)
                .mapToObj(index -> prefix + "log/%020d".formatted(index))
                .toList();
        keys.forEach(logKey ->
                assertThat(store.putObjectIfAbsent(logKey, encodeText("entry"))).isPresent());
        store.putObject(prefix + "other", encodeText("outside the prefix"));
        keys.subList(0, 20).forEach(store::deleteObject);

        ObjectPage firstPage = store.listObjects(prefix + "log/", "", 4);
        assertThat(firstPage.objects()).extracting(ObjectSummary::key).isEqualTo(keys.subList(20, 24));
        assertThat(firstPage.truncated()).isTrue();
        ObjectPage lastPage = store.listObjects(prefix + "log/", keys.get(23), 100);
        assertThat(lastPage.objects()).extracting(ObjectSummary::key).isEqualTo(keys.subList(24, 30));
        assertThat(lastPage.truncated()).isFalse();
        assertThat(store.listAllObjects(prefix)).hasSize(11);
    }

    @Test
    void choosesOneWinnerAmongRacingCreates() throws Exception {
        for (int slot = 0; slot < 10; slot++) {
            String logKey = prefix + "%020d".formatted(slot);
            List<Boolean> outcomes = runConcurrently(
                    8,
                    index -> store.putObjectIfAbsent(logKey, encodeText(index)).isPresent());
            assertThat(outcomes).containsOnlyOnce(true);
            assertThat(store.getObject(logKey).orElseThrow().content()).isEqualTo(encodeText(outcomes.indexOf(true)));
        }
    }

    @Test
    void losesNoConditionalUpdate() throws Exception {
        store.putObject(key, encodeText(0));
        runConcurrently(4, index -> {
            int incrementCount = 0;
            while (incrementCount < 10) {
                StoredObject current = store.getObject(key).orElseThrow();
                ByteString next = encodeText(Integer.parseInt(current.content().toStringUtf8()) + 1);
                incrementCount +=
                        store.putObjectIfMatch(key, current.etag(), next).isPresent() ? 1 : 0;
            }
            return incrementCount;
        });
        assertThat(store.getObject(key).orElseThrow().content()).isEqualTo(encodeText(40));
    }
}
