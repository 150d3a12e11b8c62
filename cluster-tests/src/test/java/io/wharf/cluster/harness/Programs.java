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
        try {
            Path inputFile = Files.writeString(Files.createTempFile("wharf-test", ".in"), input);
            Path outputFile = Files.createTempFile("wharf-test", ".out");
            Path errorFile = Files.createTempFile("wharf-test", ".err");
            try {
                ProcessBuilder builder = new ProcessBuilder(command)
                        .redirectInput(inputFile.toFile())
                        .redirectOutput(outputFile.toFile())
                        .redirectError(errorFile.toFile());
                builder.environment().putAll(environment);
                Process process = builder.start();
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
            throw new IllegalStateException("cannot run " + command, exception);
        }
    }

    /** Runs {@code bin/wharf} on the classes of this build. */
    public static Result runWharf(List<String> arguments) {
        String launcher =
                Path.of(System.getProperty("wharf.home"), "bin", "wharf").toString();
        Map<String, String> environment = Map.of(
                "WHARF_CLASSPATH", System.getProperty("java.class.path"), "JAVA_HOME", System.getProperty("java.home"));
        return runProgram(Stream.concat(Stream.of(launcher), arguments.stream()).toList(), environment, "");
    }

    /** Returns a program of the PostgreSQL installation that {@code bin/test} provides. */
    public static String getPostgresProgram(String name) {
        String directory = System.getenv("WHARF_POSTGRES_BIN");
        assertThat(directory).as("WHARF_POSTGRES_BIN, which bin/test sets").isNotNull();
        return Path.of(directory, name).toString();
    }
}
