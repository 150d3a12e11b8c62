package io.wharf.bench.harness;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The options and the life cycle that all workloads share. The exit code is 0 if every request succeeded with the right
 * answer, whatever the latencies were, and otherwise 1.
 */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true, sortOptions = false)
public abstract class WorkloadCommand implements Callable<Integer> {
    private static final class TargetOptions {
        @Option(names = "--dir", paramLabel = "DIR", description = "The directory of a running local cluster.")
        private @Nullable Path clusterDirectory;

        @Option(
                names = "--cluster-file",
                paramLabel = "FILE",
                description = "A cluster's addresses and password, in the format of cluster status --json.")
        private @Nullable Path clusterFile;

        @Option(
                names = "--postgres-bin",
                paramLabel = "DIR",
                description = "Start a temporary, tuned PostgreSQL from these programs, and run against it.")
        private @Nullable Path postgresBin;
    }

    @Spec
    private @Nullable CommandSpec spec;

    @ArgGroup(multiplicity = "1")
    private TargetOptions targetOptions = new TargetOptions();

    @Option(
            names = "--postgres-cpus",
            paramLabel = "LIST",
            description = "Confine PostgreSQL to these cores, such as 0-11.")
    private @Nullable String postgresCpus;

    @Option(names = "--postgres-setting", paramLabel = "NAME=VALUE", description = "Override a setting of PostgreSQL.")
    private @Nullable Map<String, String> postgresSettings;

    @Option(names = "--seed", description = "The seed of the data and the requests. The default is random.")
    private @Nullable Long seed;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the report to this file as JSON.")
    private @Nullable Path jsonFile;

    /** Runs the workload, and adds its figures to the report. */
    protected abstract void runWorkload(Run run) throws SQLException, IOException;

    /** Checks the options with {@link #requireOption}, before anything starts. */
    protected abstract void validateOptions();

    /** Returns the settings that tune PostgreSQL for this workload in particular. */
    protected Map<String, String> getPostgresSettings() {
        return Map.of();
    }

    protected final void requireOption(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(getSpec().commandLine(), message);
        }
    }

    @Override
    public final Integer call() {
        validateOptions();
        try {
            if (targetOptions.postgresBin != null) {
                Map<String, String> settings = PostgresServer.createTunedSettings();
                settings.putAll(getPostgresSettings());
                settings.putAll(Objects.requireNonNullElse(postgresSettings, Map.of()));
                try (PostgresServer server = PostgresServer.start(targetOptions.postgresBin, settings, postgresCpus)) {
                    return runOnTarget(Target.of(server));
                }
            }
            Path directory = targetOptions.clusterDirectory;
            return runOnTarget(Target.readClusterFile(
                    directory != null
                            ? directory.resolve("cluster.json")
                            : Objects.requireNonNull(targetOptions.clusterFile)));
        } catch (IOException exception) {
            getSpec().commandLine().getErr().println("error: " + exception.getMessage());
            return 1;
        }
    }

    private int runOnTarget(Target target) throws IOException {
        long startTime = Clock.getNanos();
        PrintWriter errors = getSpec().commandLine().getErr();
        Run run = new Run(
                target,
                seed != null ? seed : ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE),
                new Report(),
                new Findings(),
                new Timeline(),
                message -> errors.printf("[%5.0f s] %s%n", Clock.getSecondsSince(startTime), message)
                        .flush());
        run.report().addValue("workload", getSpec().name());
        run.report().addValue("target", target.getName());
        run.report().addValue("seed", Long.toString(run.seed()));
        try {
            runWorkload(run);
        } catch (SQLException | CompletionException exception) {
            Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
            run.findings()
                    .reportFailure(
                            "the run was abandoned",
                            cause instanceof SQLException sqlException
                                    ? sqlException.getSQLState() + " " + cause.getMessage()
                                    : String.valueOf(cause));
        }
        run.timeline().addToReport(run.report());
        run.findings().addToReport(run.report());
        PrintWriter output = getSpec().commandLine().getOut();
        output.print(run.report().formatText());
        output.flush();
        if (jsonFile != null) {
            Files.writeString(jsonFile, run.report().formatJson() + "\n");
        }
        return run.findings().isClean() ? 0 : 1;
    }

    /** Returns the value of {@code --dir}. */
    protected final @Nullable Path getClusterDirectory() {
        return targetOptions.clusterDirectory;
    }

    protected final CommandSpec getSpec() {
        return Objects.requireNonNull(spec);
    }
}
