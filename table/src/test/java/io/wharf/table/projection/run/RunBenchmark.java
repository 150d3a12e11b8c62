package io.wharf.table.projection.run;

import static io.wharf.table.projection.run.ShipmentHistory.CARRIER;
import static io.wharf.table.projection.run.ShipmentHistory.CHARGE;
import static io.wharf.table.projection.run.ShipmentHistory.CUSTOMER;
import static io.wharf.table.projection.run.ShipmentHistory.DESTINATION;
import static io.wharf.table.projection.run.ShipmentHistory.START_MICROS;
import static io.wharf.table.projection.run.ShipmentHistory.STATUS;
import static io.wharf.table.projection.run.ShipmentHistory.TIME;
import static io.wharf.table.projection.run.ShipmentHistory.WEIGHT;

import com.google.protobuf.ByteString;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.TestDatabase;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.page.PageReader;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.ProjectionReader.Selection;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.ProjectionShape.Measure;
import io.wharf.table.projection.ProjectionShape.MeasureKind;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.UploadScope;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Prints the size of one projection's runs, the CPU time of writing them, and the pages, round trips and CPU time of each query shape.
 * Arguments: a directory, {@code customer}, {@code time} or {@code time-with-customer}, the table's row count, its hours, the {@link ShipmentHistory#customerStride},
 * and optionally the components of {@link RunOptions}. journal/projection-runs.md has the command and the results.
 */
public final class RunBenchmark {
    private static final long MINUTE_MICROS = 60_000_000;
    private static final long REFRESH_MICROS = 10_000_000;
    private static final int QUERY_COUNT = Integer.getInteger("wharf.queryCount", 2000);

    /** The table is 20 times as large as the caches. */
    private static final double PAGE_CACHE_SHARE = 0.04;

    private static final double NODE_CACHE_SHARE = 0.01;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private record QueryShape(String name, int count, BiConsumer<ProjectionReader, SplittableRandom> query) {}

    /** Counts the reads that miss a cache of the least recently used pages. */
    private final class CountingReader implements PageReader {
        private final LinkedHashMap<List<Object>, Integer> cache = new LinkedHashMap<>(16, 0.75f, true);
        private final long capacityBytes;
        private long cachedBytes;

        /** The pages, the missed pages, their bytes, the round trips, and the nanoseconds of this bookkeeping. */
        final long[] counters = new long[5];

        CountingReader(long capacityBytes) {
            this.capacityBytes = capacityBytes;
        }

        @Override
        public Supplier<List<ByteBuffer>> startReads(List<PageAddress> addresses) {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            long missCount = counters[1];
            for (PageAddress address : addresses) {
                counters[0]++;
                if (cache.put(List.of(address.object().getKey(), address.offset()), address.length()) == null) {
                    counters[1]++;
                    counters[2] += address.length();
                    cachedBytes += address.length();
                }
            }
            while (cachedBytes > capacityBytes) {
                cachedBytes -= cache.pollFirstEntry().getValue();
            }
            counters[3] += counters[1] > missCount ? 1 : 0;
            counters[4] += THREADS.getCurrentThreadCpuTime() - startNanos;
            return () -> addresses.stream().map(RunBenchmark.this::copyPage).toList();
        }
    }

    private final TableStorage storage;
    private final ShipmentHistory history;
    private final boolean isByCustomer;
    private final List<Integer> columns;
    private final ProjectionShape shape;
    private final PartUploader uploader;
    private final Set<String> uploadedKeys = ConcurrentHashMap.newKeySet();
    private final Map<String, ByteString> objects = new HashMap<>();
    private final List<ProjectionRun> runs = new ArrayList<>();

    private RunBenchmark(TableStorage storage, ShipmentHistory history, String kind, RunOptions options) {
        this.storage = storage;
        this.history = history;
        isByCustomer = kind.equals("customer");
        columns = switch (kind) {
            case "customer" -> List.of(CUSTOMER, TIME, WEIGHT + 1, STATUS, CARRIER, DESTINATION, CHARGE, WEIGHT);
            case "time" -> List.of(TIME, STATUS, CARRIER, DESTINATION, CHARGE, WEIGHT);
            default -> List.of(TIME, STATUS, CARRIER, DESTINATION, CHARGE, WEIGHT, CUSTOMER);
        };
        List<List<Integer>> groupings = new ArrayList<>(
                isByCustomer
                        ? List.of(findColumns(STATUS), findColumns(CARRIER))
                        : List.of(findColumns(STATUS), findColumns(CARRIER, STATUS), findColumns(DESTINATION)));
        if (!isByCustomer && columns.contains(CUSTOMER)) {
            groupings.add(findColumns(CUSTOMER));
        }
        shape = new ProjectionShape(
                columns.stream().map(ShipmentHistory.TYPES::get).toList(),
                isByCustomer ? 1 : 0,
                groupings,
                List.of(
                        new Measure(MeasureKind.SUM, columns.indexOf(CHARGE)),
                        new Measure(MeasureKind.SUM, columns.indexOf(WEIGHT)),
                        new Measure(MeasureKind.MAX, columns.indexOf(WEIGHT))));
        uploader = new PartUploader(
                new UploadScope(storage, TestDatabase.PREFIX, 1), new RunLayout(shape), options, uploadedKeys::add);
    }

    public static void main(String[] arguments) {
        long spanMicros = Long.parseLong(arguments[3]) * 60 * MINUTE_MICROS;
        ShipmentHistory history = new ShipmentHistory(
                spanMicros, Integer.parseInt(arguments[4]), simulatePolicy(Long.parseLong(arguments[2]), spanMicros));
        int[] sizes =
                Arrays.stream(arguments).skip(5).mapToInt(Integer::parseInt).toArray();
        RunOptions options = sizes.length == 0
                ? RunOptions.DEFAULT
                : new RunOptions(sizes[0], sizes[1], sizes[2], sizes[3], sizes[4], sizes[5], sizes[6]);
        try (TestDatabase database = new TestDatabase(
                new InMemoryObjectStore(), TableStorage.Options.createDefault(Path.of(arguments[0]), 1 << 29))) {
            RunBenchmark benchmark = new RunBenchmark(database.storage, history, arguments[1], options);
            benchmark.writeRuns();
            benchmark.measureQueries();
        }
    }

    /** Returns the periods of the stored runs after a refresh every 10 seconds, and then that of the pending rows. */
    private static List<Long> simulatePolicy(long rowCount, long spanMicros) {
        long refreshCount = spanMicros / REFRESH_MICROS;
        int refreshRowCount = (int) (rowCount / refreshCount);
        Map<Long, ProjectionRunRecord> records = new LinkedHashMap<>();
        long writtenCount = 0;
        long runCountSum = 0;
        for (long refresh = 0; refresh < refreshCount; refresh++) {
            long entryCount = refreshRowCount;
            while (entryCount > 0) {
                ProjectionRunRecord.Builder run =
                        ProjectionRunRecord.newBuilder().setId(RunMergePolicy.createRunId());
                for (long remainingCount = entryCount; remainingCount > 0; remainingCount -= 1 << 30) {
                    run.addPartsBuilder().setEntryCount((int) Math.min(remainingCount, 1 << 30));
                }
                records.put(run.getId(), run.build());
                writtenCount += entryCount;
                entryCount = RunMergePolicy.chooseMerge(List.copyOf(records.values()), Set.of()).stream()
                        .flatMap(merge -> merge.inputIds().stream())
                        .mapToLong(id -> RunRecords.countEntries(records.remove(id)))
                        .sum();
            }
            runCountSum += records.size();
        }
        List<Long> periodEnds = new ArrayList<>();
        records.values()
                .forEach(run -> periodEnds.add(
                        RunRecords.countEntries(run) + (periodEnds.isEmpty() ? 0 : periodEnds.getLast())));
        periodEnds.add(periodEnds.getLast() + refreshRowCount / 2);
        System.out.printf(
                "policy: %.1f runs on average, %.1f writes of an entry, periods end at %s%n",
                (double) runCountSum / (double) refreshCount, (double) writtenCount / (double) rowCount, periodEnds);
        return periodEnds;
    }

    private List<Integer> findColumns(int... historyColumns) {
        return Arrays.stream(historyColumns).mapToObj(columns::indexOf).toList();
    }

    private void writeRuns() {
        int storedCount = history.periodEnds().size() - 1;
        long rowCount = history.periodEnds().getLast();
        int shareCount = 8;
        List<List<ProjectionRunRecord>> records = Stream.<List<ProjectionRunRecord>>generate(
                        () -> Collections.synchronizedList(new ArrayList<>()))
                .limit(storedCount)
                .toList();
        List<SignedRows> commits = Collections.synchronizedList(new ArrayList<>());
        long startNanos = getProcessCpuNanos();
        IntStream.range(0, shareCount).parallel().forEach(share -> {
            List<RunWriter> writers = Stream.generate(() -> new RunWriter(uploader))
                    .limit(storedCount)
                    .toList();
            List<Consumer<SignedRows>> consumers = new ArrayList<>();
            writers.forEach(writer -> consumers.add(rows -> writer.addRows(selectColumns(rows))));
            consumers.add(rows -> commits.add(selectColumns(rows)));
            history.generateChanges(rowCount * share / shareCount, rowCount * (share + 1) / shareCount, consumers);
            for (int period = 0; period < storedCount; period++) {
                writers.get(period).finishRun().ifPresent(records.get(period)::add);
            }
        });
        long writeNanos = getProcessCpuNanos() - startNanos;
        deleteObjectsExcept(records.stream().flatMap(List::stream).toList());
        startNanos = getProcessCpuNanos();
        List<ProjectionRunRecord> merged = records.stream()
                .flatMap(inputs -> RunMerger.mergeRuns(uploader, inputs, 4).stream())
                .toList();
        long mergeNanos = getProcessCpuNanos() - startNanos;
        deleteObjectsExcept(merged);
        for (ProjectionRunRecord record : merged) {
            runs.add(new StoredRun(record));
            RunRecords.listObjects(record)
                    .forEach(object ->
                            objects.put(object.getKey(), storage.getTransfers().downloadBytes(object)));
        }
        double entryCount =
                (double) runs.stream().mapToLong(ProjectionRun::getEntryCount).sum();
        System.out.printf(
                "%.0f entries, %.2f bytes each, %d parts, %d bytes of descriptors; CPU ns an entry: %.0f to generate and write, %.0f to merge%n",
                entryCount,
                (double) getStoredBytes() / entryCount,
                objects.size(),
                merged.stream().mapToInt(ProjectionRunRecord::getSerializedSize).sum(),
                (double) writeNanos / entryCount,
                (double) mergeNanos / entryCount);
        addPendingRuns(commits);
    }

    private void addPendingRuns(List<SignedRows> commits) {
        List<MemoryRun> pending = new ArrayList<>();
        long elapsedNanos = 0;
        for (int repetition = 0; repetition < 4; repetition++) {
            pending.clear();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            for (SignedRows commit : commits) {
                MemoryRun run = MemoryRun.create(shape, commit);
                while (!pending.isEmpty() && pending.getLast().getEntryCount() <= run.getEntryCount()) {
                    run = MemoryRun.mergeRuns(shape, List.of(pending.removeLast(), run));
                }
                pending.add(run);
            }
            elapsedNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        }
        runs.addAll(pending);
        System.out.printf(
                "pending: %d commits, %d us each, %d runs%n",
                commits.size(), elapsedNanos / 1000 / commits.size(), pending.size());
    }

    private SignedRows selectColumns(SignedRows rows) {
        return new SignedRows(rows.rows().selectColumns(columns), rows.counts());
    }

    private void deleteObjectsExcept(List<ProjectionRunRecord> records) {
        Set<String> unusedKeys = new HashSet<>(uploadedKeys);
        records.forEach(record -> RunRecords.listObjects(record).forEach(object -> unusedKeys.remove(object.getKey())));
        unusedKeys.forEach(storage.getTransfers()::deleteObject);
        uploadedKeys.removeAll(unusedKeys);
    }

    private static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private long getStoredBytes() {
        return objects.values().stream().mapToLong(ByteString::size).sum();
    }

    private ByteBuffer copyPage(PageAddress address) {
        ByteString object = Objects.requireNonNull(objects.get(address.object().getKey()));
        int offset = (int) address.offset();
        return PageChecksums.sliceContent(ByteBuffer.wrap(
                object.substring(offset, offset + address.length()).toByteArray()));
    }

    private List<QueryShape> listShapes() {
        List<Measure> sums = shape.measures().subList(0, 1);
        long span = history.spanMicros();
        List<QueryShape> shapes = new ArrayList<>(List.of(
                createTotals("sum", sums, List.of(), random -> drawBounds(random, 0)),
                createTotals("sum, 1/30 of the history", sums, List.of(), random -> drawBounds(random, span / 30)),
                createTotals("sum, 2/3 of the history", sums, List.of(), random -> drawBounds(random, span * 2 / 3)),
                createTotals("sums and maximum", shape.measures(), List.of(), random -> drawBounds(random, 0)),
                createTotals("sum by status", sums, findColumns(STATUS), random -> drawBounds(random, 0)),
                createTotals(
                        "maximum by status", shape.measures(), findColumns(STATUS), random -> drawBounds(random, 0)),
                createTotals("sum by carrier", sums, findColumns(CARRIER), random -> drawBounds(random, 0)),
                createTotals("chart", sums, List.of(), this::drawChartBounds)));
        if (!isByCustomer) {
            shapes.add(createTotals("chart by carrier", sums, findColumns(CARRIER), this::drawChartBounds));
            shapes.add(createTotals(
                    "sum by destination", sums, findColumns(DESTINATION), random -> drawBounds(random, 0)));
        }
        shapes.add(new QueryShape("last 20 rows", QUERY_COUNT, (reader, random) -> {
            RowStream rows = reader.readRows(
                    createSelection(random, drawBounds(random, 0)),
                    findColumns(TIME, CHARGE),
                    TimeOrder.DESCENDING,
                    20);
            for (int rowCount = 0; rowCount < 20; ) {
                RowBatch batch = rows.readBatch();
                rowCount += batch == null ? 20 : batch.rowCount();
            }
        }));
        if (isByCustomer) {
            shapes.add(new QueryShape(
                    "all rows",
                    QUERY_COUNT / 20,
                    (reader, random) -> reader.readRows(
                                    createSelection(random, drawBounds(random, 0)),
                                    findColumns(WEIGHT),
                                    TimeOrder.UNORDERED,
                                    null)
                            .readAllBatches()));
        }
        if (columns.contains(CUSTOMER)) {
            shapes.add(new QueryShape(
                    "sum by customer",
                    4,
                    (reader, random) -> reader.readTotals(
                            new Selection(new RowBatch(List.of(), 1), drawBounds(random, span / 4), false),
                            findColumns(CUSTOMER),
                            sums)));
        }
        return shapes;
    }

    private QueryShape createTotals(
            String name, List<Measure> measures, List<Integer> groups, Function<SplittableRandom, long[]> bounds) {
        return new QueryShape(
                name,
                QUERY_COUNT,
                (reader, random) -> reader.readTotals(createSelection(random, bounds.apply(random)), groups, measures));
    }

    private Selection createSelection(SplittableRandom random, long[] bounds) {
        RowBatch prefix = isByCustomer
                ? RowBatch.of(List.of(SqlType.INTEGER), List.of(List.of((long) history.drawCustomer(random))))
                : new RowBatch(List.of(), 1);
        return new Selection(prefix, bounds, false);
    }

    /** Half of the windows end now. If {@code fixedLength} is 0, the logarithm of the length is uniform from two minutes. */
    private long[] drawBounds(SplittableRandom random, long fixedLength) {
        long span = history.spanMicros();
        long length = fixedLength > 0
                ? fixedLength + random.nextLong(MINUTE_MICROS)
                : (long) (2 * MINUTE_MICROS * Math.pow(0.49 * (double) span / MINUTE_MICROS, random.nextDouble()));
        long end = START_MICROS + (random.nextBoolean() ? span : random.nextLong(length, span));
        return new long[] {end - length, end == START_MICROS + span ? Long.MAX_VALUE : end};
    }

    /** Returns up to 90 minutes, hours or days. */
    private long[] drawChartBounds(SplittableRandom random) {
        long[] window = drawBounds(random, 0);
        long end = Math.min(window[1], START_MICROS + history.spanMicros());
        long minuteCount = (end - window[0]) / MINUTE_MICROS;
        long unit = MINUTE_MICROS * (minuteCount <= 90 ? 1 : minuteCount <= 90 * 60 ? 60 : 24 * 60);
        return LongStream.concat(
                        Arrays.stream(window),
                        LongStream.iterate(window[0] / unit * unit + unit, time -> time < end, time -> time + unit))
                .sorted()
                .toArray();
    }

    private void measureQueries() {
        CountingReader pages = new CountingReader((long) (PAGE_CACHE_SHARE * (double) getStoredBytes()));
        ProjectionReader reader =
                new RunReader(pages, new NodeCache((long) (NODE_CACHE_SHARE * (double) getStoredBytes())), shape, runs);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2; round++) {
            listShapes()
                    .forEach(query -> IntStream.range(0, query.count).forEach(_ -> query.query.accept(reader, random)));
        }
        System.out.println(
                "shape                     CPU us (p99)  pages missed      KB (p99)  trips (p99) | empty cache: KB trips");
        for (QueryShape query : listShapes()) {
            long[][] samples = new long[pages.counters.length][query.count];
            for (int index = 0; index < query.count; index++) {
                Arrays.fill(pages.counters, 0);
                long startNanos = THREADS.getCurrentThreadCpuTime();
                query.query.accept(reader, random);
                pages.counters[4] = THREADS.getCurrentThreadCpuTime() - startNanos - pages.counters[4];
                for (int counter = 0; counter < samples.length; counter++) {
                    samples[counter][index] = pages.counters[counter];
                }
            }
            CountingReader coldPages = new CountingReader(0);
            int coldCount = Math.ceilDiv(query.count, 10);
            for (int index = 0; index < coldCount; index++) {
                query.query.accept(new RunReader(coldPages, new NodeCache(1 << 24), shape, runs), random);
            }
            System.out.printf(
                    "%-25s %6.0f %6d %5.1f %6.1f %7.1f %6d %5.1f %5d | %15.1f %5.1f%n",
                    query.name,
                    computeMean(samples[4]) / 1000,
                    computeP99(samples[4]) / 1000,
                    computeMean(samples[0]),
                    computeMean(samples[1]),
                    computeMean(samples[2]) / 1000,
                    computeP99(samples[2]) / 1000,
                    computeMean(samples[3]),
                    computeP99(samples[3]),
                    (double) coldPages.counters[2] / 1000 / coldCount,
                    (double) coldPages.counters[3] / coldCount);
        }
    }

    private static double computeMean(long[] values) {
        return Arrays.stream(values).average().orElseThrow();
    }

    private static long computeP99(long[] values) {
        return Arrays.stream(values).sorted().toArray()[values.length * 99 / 100];
    }
}
