package io.wharf.server.cli;

import com.google.common.io.Closer;
import io.wharf.maintenance.collection.StorageVerifier;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wharf verify}. */
@Command(
        name = "verify",
        description = "Checks that every object that a retained snapshot needs exists and matches its checksum.")
final class VerifyCommand implements Callable<Integer> {

    @ArgGroup(multiplicity = "1")
    private ClusterTarget target = new ClusterTarget();

    @Option(names = "--quick", description = "Compare the data files only with a listing of their names and sizes.")
    private boolean isQuick;

    @Override
    public Integer call() throws IOException {
        try (Closer closer = Closer.create()) {
            ClusterTarget.Storage storage = target.openStorage(closer);
            StorageVerifier verifier = new StorageVerifier(storage.store(), storage.tables());
            StorageVerifier.Report report = isQuick ? verifier.verifyListing() : verifier.verifyCluster();
            report.problems().forEach(System.out::println);
            System.out.printf(
                    "Checked %,d objects of %,d bytes: %s problems.%n",
                    report.objectCount(),
                    report.byteCount(),
                    report.problems().isEmpty() ? "no" : report.problems().size());
            return report.problems().isEmpty() ? 0 : 1;
        }
    }
}
