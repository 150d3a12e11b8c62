package io.wharf.cluster.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs external programs for tests. */
public final class Programs {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** {@code output} is the standard output, and {@code errors} the standard error. */
    public record Result(int exitCode, String output, String errors) {
        /** Returns the output, after asserting that the program succeeded. */
        public String getCheckedOutput() {
            assertThat(exitCode)
                    .as("exit code; the output was:%n%s%s", output, errors)
                    .isZero();
            return output;
        }
    }

    private Programs() {}

    public static Result runProgram(List<String> command, Map<String, String> environment, String input) {
        return runProcess(prepareProgram(command, environment), input);
    }

    private static ProcessBuilder prepareProgram(List<String> command, Map<String, String> environment) {
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().putAll(environment);
        return builder;
    }

    private static Result runProcess(ProcessBuilder builder, String input) {
        try {
            Path inputFile = Files.writeString(Files.createTempFile("wharf-test", ".in"), input);
            Path outputFile = Files.createTempFile("wharf-test", ".out");
            Path errorFile = Files.createTempFile("wharf-test", ".err");
            try {
                Process process = builder.redirectInput(inputFile.toFile())
                        .redirectOutput(outputFile.toFile())
                        .redirectError(errorFile.toFile())
                        .start();
                if (!process.waitFor(TIMEOUT)) {
                    process.destroyForcibly().waitFor();
                }
                return new Result(process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
            } finally {
                for (Path file : List.of(inputFile, outputFile, errorFile)) {
                    Files.delete(file);
                }
            }
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException("cannot run " + builder.command(), exception);
        }
    }

    public static Result runWharf(List<String> arguments) {
        return runWharf(arguments, Map.of());
    }

    public static Result runWharf(List<String> arguments, Map<String, String> environment) {
        ProcessBuilder builder = prepareWharf(arguments);
        builder.environment().putAll(environment);
        return runProcess(builder, "");
    }

    /** Prepares {@code bin/wharf} to run on the classes of this build. */
    public static ProcessBuilder prepareWharf(List<String> arguments) {
        String launcher =
                Path.of(System.getProperty("wharf.home"), "bin", "wharf").toString();
        Map<String, String> environment = Map.of(
                "WHARF_JAVA_OPTIONS",
                "-Dwharf.warmupSeconds=0",
                "WHARF_CLASSPATH",
                System.getProperty("java.class.path"),
                "JAVA_HOME",
                System.getProperty("java.home"));
        return prepareProgram(
                Stream.concat(Stream.of(launcher), arguments.stream()).toList(), environment);
    }

    /** Unpacks the release archive of this build into {@code directory}, and returns its launcher. */
    public static Path unpackRelease(Path directory) {
        String name = "wharf-" + System.getProperty("wharf.version");
        Path archive = Path.of(System.getProperty("wharf.home"), "server", "target", name + ".tar.gz");
        assertThat(archive).as("the archive that the package phase builds").exists();
        runProgram(List.of("tar", "-xzf", archive.toString(), "-C", directory.toString()), Map.of(), "")
                .getCheckedOutput();
        return directory.resolve(name).resolve("bin").resolve("wharf");
    }

    /** Returns a program of the PostgreSQL installation that {@code bin/test} provides. */
    public static String getPostgresProgram(String name) {
        return getToolProgram("WHARF_POSTGRES_BIN", name);
    }

    /** Returns a program in the directory that the environment variable {@code variableName} names. */
    public static String getToolProgram(String variableName, String name) {
        String directory = System.getenv(variableName);
        assertThat(directory).as("%s, which bin/test sets", variableName).isNotNull();
        return Path.of(directory, name).toString();
    }
}
