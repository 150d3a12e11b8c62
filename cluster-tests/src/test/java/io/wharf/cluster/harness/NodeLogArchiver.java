package io.wharf.cluster.harness;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/**
 * After a failed test, copies the node logs of each existing cluster to {@code target/node-logs}, before JUnit deletes the
 * temporary directories. JUnit registers it for all tests of this module.
 */
public final class NodeLogArchiver implements AfterEachCallback, AfterAllCallback {
    private static final Path ARCHIVE_DIRECTORY = Path.of("target", "node-logs").toAbsolutePath();
    private static final Set<Path> LOG_DIRECTORIES = ConcurrentHashMap.newKeySet();

    /** Includes the logs of the local cluster in {@code clusterDirectory}, for as long as that exists. */
    public static void registerCluster(Path clusterDirectory) {
        LOG_DIRECTORIES.add(clusterDirectory.resolve("logs"));
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        archiveLogsIfFailed(context);
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        archiveLogsIfFailed(context);
    }

    private static void archiveLogsIfFailed(ExtensionContext context) throws IOException {
        Throwable failure = context.getExecutionException().orElse(null);
        if (failure == null || failure instanceof TestAbortedException) {
            return;
        }
        String testName = context.getRequiredTestClass().getSimpleName() + "."
                + context.getTestMethod().map(Method::getName).orElse("setup");
        for (Path logDirectory : LOG_DIRECTORIES) {
            if (Files.isDirectory(logDirectory)) {
                Path archive = Files.createTempDirectory(Files.createDirectories(ARCHIVE_DIRECTORY), testName + "-");
                try (DirectoryStream<Path> logFiles = Files.newDirectoryStream(logDirectory)) {
                    for (Path logFile : logFiles) {
                        Files.copy(logFile, archive.resolve(logFile.getFileName()));
                    }
                }
                System.out.println("The node logs of " + testName + " are in " + archive);
            }
        }
    }
}
