package io.wharf.server.cli;

import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import io.wharf.catalog.ClusterIdentity;
import io.wharf.common.UsageException;
import io.wharf.maintenance.backup.BackupLocation;
import io.wharf.maintenance.backup.BucketLocation;
import io.wharf.maintenance.backup.DirectoryLocation;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.s3.S3Config;
import io.wharf.store.s3.S3ObjectStore;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name the location of backups. */
final class LocationOptions {
    private static final String S3_SCHEME = "s3://";

    @Parameters(
            paramLabel = "LOCATION",
            description = "A directory, or s3://BUCKET/PREFIX with the AWS SDK's default credentials.")
    private String location = "";

    @Option(
            names = "--region",
            defaultValue = "${env:AWS_REGION:-us-east-1}",
            description = "The bucket's region. Default: AWS_REGION, or us-east-1.")
    private String region = "";

    @Option(names = "--endpoint", paramLabel = "URL", description = "The bucket's server, if it is not AWS.")
    private @Nullable URI endpoint;

    BackupLocation openLocation(Closer closer) {
        if (!location.contains("://")) {
            return new DirectoryLocation(Path.of(location));
        }
        if (!location.startsWith(S3_SCHEME)) {
            throw new UsageException("LOCATION must be a directory or begin with s3://, but was " + location);
        }
        List<String> parts = Splitter.on('/').limit(2).splitToList(location.substring(S3_SCHEME.length()));
        S3ObjectStore bucket = StoreConnection.openBucket(
                new S3Config(parts.getFirst(), parts.size() > 1 ? parts.getLast() : "", region, endpoint, null, null));
        closer.register(bucket::close);
        if (ClusterIdentity.holdsCluster(bucket)) {
            throw new UsageException(location + " is the storage of a cluster; choose another prefix for backups");
        }
        return new BucketLocation(bucket);
    }
}
