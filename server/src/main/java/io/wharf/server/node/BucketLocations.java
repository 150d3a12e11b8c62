package io.wharf.server.node;

import com.google.common.base.Splitter;
import io.wharf.common.Cancellation;
import io.wharf.common.DiskErrors;
import io.wharf.common.SqlState;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.connectors.TransferResources;
import io.wharf.connectors.export.BucketExport;
import io.wharf.connectors.export.ExportMarkers;
import io.wharf.connectors.load.BucketReader;
import io.wharf.connectors.load.ParquetWorkerPool;
import io.wharf.connectors.load.SourceFile;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.bucket.BucketStore;
import io.wharf.server.config.BucketUrl;
import io.wharf.server.config.Configuration;
import io.wharf.sql.command.Command;
import io.wharf.store.s3.ExternalBucket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** The locations of the node's configuration. A URL only selects one of them, and never supplies a host or credentials. */
final class BucketLocations implements BucketStore, AutoCloseable {
    private static final int MAX_OBJECT_COUNT = 200_000;

    private record Location(BucketUrl root, Configuration.Location settings, ExternalBucket bucket) {}

    private final List<Location> locations = new ArrayList<>();
    private final TransferResources resources;
    private final ParquetWorkerPool parquetWorkers;

    BucketLocations(Collection<Configuration.Location> configured, Path temporaryDirectory) throws IOException {
        resources = new TransferResources(temporaryDirectory);
        parquetWorkers = new ParquetWorkerPool(resources);
        for (Configuration.Location settings : configured) {
            locations.add(new Location(
                    BucketUrl.parseUrl(settings.url()), settings, new ExternalBucket(settings.readClientConfig())));
        }
    }

    @Override
    public void checkAccess(String url, boolean writes, boolean isSuperuser, Predicate<String> actsAsRole) {
        Configuration.Location settings = getLocation(parseUrl(url)).settings();
        List<String> roleNames =
                writes ? settings.writeRoles() : Objects.requireNonNullElse(settings.readRoles(), List.of());
        if (roleNames == null || !(isSuperuser || roleNames.stream().anyMatch(actsAsRole))) {
            throw createDenial(parseUrl(url));
        }
    }

    @Override
    public List<BucketFile> listFiles(String url) {
        BucketUrl target = parseUrl(url);
        Location location = getLocation(target);
        String prefix = target.getPrefix();
        if (!prefix.equals(target.key())) {
            for (ExternalBucket.Entry object : location.bucket().listObjects(target.key(), 1)) {
                if (object.key().equals(target.key())) {
                    return List.of(new BucketFile(url, object.etag(), object.sizeBytes()));
                }
            }
        }
        List<ExternalBucket.Entry> objects = location.bucket().listObjects(prefix, MAX_OBJECT_COUNT + 1);
        if (objects.size() > MAX_OBJECT_COUNT) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "%s has more than %d objects; load its directories separately".formatted(url, MAX_OBJECT_COUNT));
        }
        List<BucketFile> files = new ArrayList<>();
        try {
            rejectEnclosingTable(location, prefix);
            for (ExternalBucket.Entry object : objects) {
                String fileUrl = new BucketUrl(target.bucket(), object.key()).toString();
                if (isDataFile(object.key().substring(prefix.length()), fileUrl) && object.sizeBytes() > 0) {
                    files.add(new BucketFile(fileUrl, object.etag(), object.sizeBytes()));
                }
            }
        } catch (UsageException exception) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, String.valueOf(exception.getMessage()), exception);
        }
        return files;
    }

    /** Throws if {@code prefix} is a partition, or the data directory, of a table that has a log within the location. */
    private static void rejectEnclosingTable(Location location, String prefix) {
        for (int length = location.root().getPrefix().length();
                length < prefix.length();
                length = prefix.indexOf('/', length) + 1) {
            for (String name : List.of("_delta_log", ".hoodie", "metadata")) {
                if (!name.equals("metadata") || prefix.startsWith("data/", length)) {
                    for (ExternalBucket.Entry object :
                            location.bucket().listObjects(prefix.substring(0, length) + name + "/", 1000)) {
                        Splitter.on('/')
                                .split(object.key())
                                .forEach(part -> SourceFile.rejectTableLog(part, object.key()));
                    }
                }
            }
        }
    }

    private static boolean isDataFile(String relativeKey, String url) {
        List<String> names = Splitter.on('/').splitToList(relativeKey);
        for (int index = 0; index < names.size(); index++) {
            SourceFile.rejectTableLog(names.get(index), url);
            if (names.get(index).equals(ExportMarkers.INCOMPLETE_MARKER)) {
                throw new UsageException(url + " marks an export that is running or has failed");
            }
            if (SourceFile.isIgnoredName(names.get(index), index < names.size() - 1)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public int getReaderCount() {
        return TransferResources.READER_COUNT;
    }

    @Override
    public void readRanges(LoadTask task, ZoneId timeZone, Function<BucketFile, RowConsumer> consumers) {
        Cancellation.acquireCancellably(resources.getReaderPermits(), 1);
        try (BucketReader reader = new BucketReader(task, timeZone, resources, parquetWorkers)) {
            for (FileRange range : task.ranges()) {
                BucketUrl url = parseUrl(range.file().url());
                reader.readRange(getLocation(url).bucket(), url.key(), range, consumers.apply(range.file()));
            }
        } catch (IOException exception) {
            throw new WharfException(
                    DiskErrors.selectState(exception),
                    "cannot use a temporary directory: " + exception.getMessage(),
                    exception);
        } finally {
            resources.getReaderPermits().release();
        }
    }

    @Override
    public long exportRows(
            Command.CopyTo copy, RowStream rows, ZoneId timeZone, Cancellation cancellation, LongConsumer progress) {
        BucketUrl url = parseUrl(Objects.requireNonNull(copy.bucket()).url());
        try {
            return new BucketExport(getLocation(url).bucket(), url.key(), copy, timeZone, resources, cancellation)
                    .writeRows(rows, progress);
        } catch (UsageException exception) {
            throw new WharfException(SqlState.DATA_EXCEPTION, String.valueOf(exception.getMessage()), exception);
        }
    }

    private static BucketUrl parseUrl(String url) {
        try {
            return BucketUrl.parseUrl(url);
        } catch (UsageException exception) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE, String.valueOf(exception.getMessage()), exception);
        }
    }

    private Location getLocation(BucketUrl url) {
        return locations.stream()
                .filter(location -> location.root().containsUrl(url))
                .findAny()
                .orElseThrow(() -> createDenial(url));
    }

    /** The error does not reveal whether a location exists. */
    private static WharfException createDenial(BucketUrl url) {
        return new WharfException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + url)
                .withHint(
                        "The URL must be within a location of the node's configuration, whose read_roles or write_roles include the current role.");
    }

    @Override
    public void close() {
        parquetWorkers.close();
        locations.forEach(location -> location.bucket().close());
    }
}
