package io.wharf.connectors.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.wharf.common.Cancellation;
import io.wharf.common.Directories;
import io.wharf.common.SqlState;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.connectors.TransferResources;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.bucket.BucketStore.FileRange;
import io.wharf.executor.bucket.BucketStore.LoadTask;
import io.wharf.executor.bucket.BucketStore.RowConsumer;
import io.wharf.sql.command.BucketOptions;
import io.wharf.store.s3.ExternalBucket;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the files of one task of a COPY from a bucket. One thread uses it. */
public final class BucketReader implements Closeable {
    private static final Pattern COMMAND_OPTION = Pattern.compile(
            "(?<=^| )--(skip-column|date-order|decimal-mark|round-nanoseconds|time-zone|encoding( [\\w-]+(?<=\\d|16[lb]e))?)");

    private final LoadTask task;
    private final ZoneId timeZone;
    private final TargetTable table;
    private final CsvDialect dialect;
    private final MemoryAccount account;
    private final ParquetWorkerPool workerPool;
    private final Path directory;
    private @Nullable ParquetWorkerProcess worker;

    public BucketReader(LoadTask task, ZoneId timeZone, TransferResources resources, ParquetWorkerPool workerPool)
            throws IOException {
        this.task = task;
        this.timeZone = timeZone;
        this.workerPool = workerPool;
        BucketOptions options = task.bucket();
        table = new TargetTable(
                task.tableName(), task.columns(), Set.copyOf(task.requiredColumnNames()), options.skippedColumnNames());
        dialect = CsvDialect.createDialect(options);
        account = resources.getAccount();
        directory = resources.createDirectory();
    }

    /** Replaces the options of {@code wharf load} in {@code message} with those of COPY. */
    static String translateOptions(@Nullable String message) {
        return COMMAND_OPTION
                .matcher(String.valueOf(message))
                .replaceAll(option -> option.group(2) != null
                        ? "ENCODING '" + option.group(2).strip() + "'"
                        : option.group(1).equals("time-zone")
                                ? "the session"
                                : option.group(1).toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    /** {@code key} is that of the file of {@code range} in {@code bucket}. */
    public void readRange(ExternalBucket bucket, String key, FileRange range, RowConsumer consumer) {
        String subject = task.tableName() + ", file " + range.file().url();
        ExternalBucket.Entry object =
                new ExternalBucket.Entry(key, range.file().etag(), range.file().sizeBytes());
        RowConverter converter = new RowConverter(task, timeZone);
        try (InputStream rawInput = bucket.openRange(object, 0, object.sizeBytes());
                BufferedInputStream content = FileFormat.openContent(rawInput)) {
            FileFormat format = selectFormat(content);
            OptionalLong precedingRowCount = format == FileFormat.PARQUET
                    ? downloadParquet(bucket, object, range, content)
                    : range.startOffset() == 0 && !FileFormat.isEmpty(content)
                            ? OptionalLong.of(0)
                            : OptionalLong.empty();
            if (precedingRowCount.isEmpty()) {
                return;
            }
            try (MeteredInput input = new MeteredInput(
                            switch (format) {
                                case null -> content;
                                case PARQUET -> getOrStartWorker().getResponses();
                                case JSON_LINES -> FileFormat.convertToUtf8(content, dialect.encoding());
                                case CSV -> content;
                            },
                            account);
                    InputFile file = switch (format) {
                        case null ->
                            new DelimitedFile(input, subject, task.columns(), task.options(), timeZone, converter);
                        case PARQUET -> new RemoteParquetFile(getOrStartWorker(), input, table, converter);
                        case JSON_LINES -> new JsonLinesFile(input, table, dialect, timeZone, converter, input);
                        case CSV -> new CsvFile(input, table, dialect, timeZone, converter, input);
                    }) {
                InputFile source = format == null
                        ? file
                        : addPartitions(file, key, range.file().url(), converter);
                for (RowBatch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                    converter.convertBatch(source, batch, precedingRowCount.getAsLong(), input, consumer);
                    input.finishBatch();
                }
                if (file instanceof CsvFile csvFile && csvFile.getEmptyRowCount() > 0) {
                    consumer.addEmptyRows(csvFile.getEmptyRowCount());
                }
            }
        } catch (UsageException | IOException | UncheckedIOException exception) {
            throw new WharfException(
                            SqlState.BAD_COPY_FILE_FORMAT,
                            translateOptions(InputFile.describeError(exception)),
                            exception)
                    .withContext("COPY " + subject);
        } catch (ObjectMeter.LimitException exception) {
            throw exception.getError().withContext("COPY " + subject);
        } catch (WharfException error) {
            Cancellation.checkWait();
            throw error.getContext() == null ? error.withContext("COPY " + subject) : error;
        }
    }

    /** Returns the number of rows before those of {@code range}, or empty if it has none. The first range of a compressed file has all rows. */
    private OptionalLong downloadParquet(
            ExternalBucket bucket, ExternalBucket.Entry object, FileRange range, BufferedInputStream content)
            throws IOException {
        Path localFile = directory.resolve(ParquetDownload.FILE_NAME);
        if (range.endOffset() - range.startOffset() < object.sizeBytes() && !FileFormat.isDecompressed(content)) {
            return ParquetDownload.copyRowGroups(
                    bucket, object, range.startOffset(), range.endOffset(), localFile, getOrStartWorker());
        }
        if (range.startOffset() > 0) {
            return OptionalLong.empty();
        }
        ParquetDownload.replaceFile(content, localFile);
        return OptionalLong.of(0);
    }

    private ParquetWorkerProcess getOrStartWorker() {
        if (worker == null) {
            try {
                worker = workerPool.acquireWorker();
            } catch (IOException exception) {
                throw new WharfException(
                        SqlState.SYSTEM_ERROR,
                        "cannot start a Parquet worker process: " + exception.getMessage(),
                        exception);
            }
            var _ = worker.sendRequest(
                    new ParquetMessage.StartTask(directory.toString(), table, task.bucket(), timeZone.getId()),
                    ParquetMessage.Done.class);
        }
        return worker;
    }

    /** Returns null for PostgreSQL's formats. */
    private @Nullable FileFormat selectFormat(BufferedInputStream content) throws IOException {
        BucketOptions.Format stated = task.bucket().format();
        if (stated == BucketOptions.Format.DELIMITED) {
            if (FileFormat.isParquet(content)) {
                throw new UsageException("the file has the format parquet");
            }
            return null;
        }
        FileFormat detected = FileFormat.detectFormat(content, dialect.encoding());
        if (stated != BucketOptions.Format.AUTO
                && (stated == BucketOptions.Format.PARQUET) != (detected == FileFormat.PARQUET)) {
            throw new UsageException(
                    "the file does not have the format " + stated.name().toLowerCase(Locale.ROOT));
        }
        return stated == BucketOptions.Format.JSON ? FileFormat.JSON_LINES : detected;
    }

    private InputFile addPartitions(InputFile file, String key, String url, RowErrors errors) {
        List<String> names = Splitter.on('/').splitToList(key).reversed();
        CharMatcher separator = CharMatcher.is('/');
        int depth = separator.countIn(
                separator.trimLeadingFrom(url.substring(task.bucket().url().length())));
        return new PartitionedFile(file, names.subList(1, names.size()), depth, table, dialect, timeZone, errors);
    }

    @Override
    public void close() throws IOException {
        if (worker != null) {
            if (endTask(worker)) {
                workerPool.releaseWorker(worker);
            } else {
                worker.killAndAwaitExit();
            }
        }
        Directories.deleteDirectory(directory);
    }

    /** Returns whether {@code worker} can start another task. */
    private static boolean endTask(ParquetWorkerProcess worker) {
        if (!worker.isUsable()) {
            return false;
        }
        try {
            var _ = worker.sendRequest(new ParquetMessage.EndTask(), ParquetMessage.Done.class);
            return true;
        } catch (WharfException _) {
            return false;
        }
    }
}
