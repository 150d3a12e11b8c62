package io.wharf.server.cli;

import com.google.common.io.Closer;
import io.wharf.maintenance.backup.BackupManifest;
import io.wharf.maintenance.backup.BackupWriter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wharf backup}. */
@Command(
        name = "backup",
        description = "Copies all databases and roles of a running cluster, except files that LOCATION has.")
final class BackupCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private ClusterTarget target = new ClusterTarget();

    @Mixin
    private LocationOptions location = new LocationOptions();

    @Option(
            names = "--verify",
            description =
                    "Read all files that LOCATION already has, instead of 1 GiB of them, and replace the damaged ones.")
    private boolean verifiesAllFiles;

    @Override
    public Integer call() throws IOException {
        try (Closer closer = Closer.create()) {
            ClusterTarget.Storage storage = target.openStorage(closer);
            BackupWriter.Options options = verifiesAllFiles
                    ? new BackupWriter.Options(Long.MAX_VALUE, BackupWriter.Options.DEFAULT.maxListObjectCount())
                    : BackupWriter.Options.DEFAULT;
            BackupWriter writer =
                    new BackupWriter(storage.store(), storage.tables(), location.openLocation(closer), options);
            BackupManifest manifest = writer.writeBackup();
            System.out.printf(
                    "Backup %s has %,d databases and %,d bytes, of which %,d were copied.%n",
                    manifest.name(),
                    manifest.databases().size(),
                    manifest.listObjects().stream()
                            .mapToLong(BackupManifest.Copy::sizeBytes)
                            .sum(),
                    writer.getCopiedBytes());
            return 0;
        }
    }
}
