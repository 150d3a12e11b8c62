package io.wharf.server.cli;

import com.google.common.io.Closer;
import io.wharf.bench.BenchCommand;
import io.wharf.bench.faults.StoreProvider;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.node.HeapTarget;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/wharf}. */
@Command(
        name = "wharf",
        description = "A data warehouse in which isolated compute groups share one copy of the data.",
        mixinStandardHelpOptions = true,
        version = "Wharf 0.7.0",
        scope = CommandLine.ScopeType.INHERIT)
public final class WharfCommand implements StoreProvider {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            BenchCommand.class,
            StorageCommand.class,
            WitnessCommand.class,
            ShardsCommand.class,
            ComputeCommand.class,
            VerifyCommand.class,
            BackupCommand.class,
            RestoreCommand.class);
    private static final List<Class<?>> NODE_SUBCOMMANDS =
            List.of(StorageCommand.class, WitnessCommand.class, ComputeCommand.class);

    private WharfCommand() {}

    public static void main(String[] arguments) {
        // With the default, virtual threads poll the sockets, and some connections starve while all carriers are busy.
        System.setProperty("jdk.pollerMode", "SYSTEM_THREADS");
        // The defaults, 30 and 10 s, would keep a node that returns at a new address unreachable for as long.
        Security.setProperty("networkaddress.cache.ttl", "2");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        HeapTarget.findZgcOldGeneration().ifPresent(HeapTarget::startUpdates);
        // Reflection on all subcommands would delay a node's start.
        List<Class<?>> nodeSubcommands = NODE_SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        System.exit(createCommandLine(nodeSubcommands.isEmpty() ? SUBCOMMANDS : nodeSubcommands)
                .execute(arguments));
    }

    @Override
    public Optional<ObjectStore> openStore(Path configurationFile, Closer closer) throws IOException {
        Configuration configuration = ConfigurationFile.readConfiguration(configurationFile);
        if (configuration.storage().s3() != null) {
            return Optional.empty();
        }
        StoreConnection connection = new StoreConnection(configuration);
        closer.register(connection::close);
        return Optional.of(connection.getStore());
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new WharfCommand());
        subcommands.forEach(root::addSubcommand);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    commandLine.getErr().println("wharf: " + describeFailure(exception));
                    return CommandLine.ExitCode.SOFTWARE;
                });
    }

    /** Throws {@code exception} if it is a defect, for which the stack trace is the useful report. */
    private static String describeFailure(Exception exception) throws Exception {
        return switch (exception) {
            case NoSuchFileException missing -> "the file " + missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "permission denied for " + denied.getFile();
            case StoreUnavailableException _ ->
                "the storage is unavailable; check that the cluster is running: " + exception.getMessage();
            case SQLException error -> error.getMessage() + " (SQLSTATE " + error.getSQLState() + ")";
            case UsageException _, WharfException _ -> String.valueOf(exception.getMessage());
            case IOException _, UncheckedIOException _ -> exception.toString();
            default -> throw exception;
        };
    }
}
