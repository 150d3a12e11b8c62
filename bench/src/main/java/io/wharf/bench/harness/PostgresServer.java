package io.wharf.bench.harness;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A temporary PostgreSQL server on loopback, with the C collation. Closing it, or JVM exit, stops it and deletes its data. */
public final class PostgresServer implements AutoCloseable {
    public static final String USER = "postgres";

    /** PostgreSQL refuses to run as root. */
    private static final boolean RUNS_AS_ROOT = System.getProperty("user.name").equals("root");

    private static final String UNPRIVILEGED_USER = "nobody";

    private final Path binDirectory;
    private final Path directory;
    private final int port;
    private final String password = UUID.randomUUID().toString();
    private final Thread shutdownHook = new Thread(this::stopServer);

    private PostgresServer(Path binDirectory) throws IOException {
        this.binDirectory = binDirectory.toAbsolutePath();
        this.directory = Files.createTempDirectory("wharf-postgres");
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            this.port = socket.getLocalPort();
        }
    }

    /** Starts a server with PostgreSQL's default settings, overridden by {@code settings}. */
    public static PostgresServer start(Path binDirectory, Map<String, String> settings) throws IOException {
        return start(binDirectory, settings, null);
    }

    /** Starts a server on the cores of {@code cpuList}, in the syntax of {@code taskset -c}, or on all if it is null. */
    public static PostgresServer start(Path binDirectory, Map<String, String> settings, @Nullable String cpuList)
            throws IOException {
        return startWithLauncher(
                binDirectory, settings, cpuList == null ? List.of() : List.of("taskset", "-c", cpuList));
    }

    /** Starts a server through the command prefix {@code launcher}, such as {@code prlimit} with its options. */
    public static PostgresServer startWithLauncher(
            Path binDirectory, Map<String, String> settings, List<String> launcher) throws IOException {
        if (!Files.isExecutable(binDirectory.resolve("initdb"))) {
            throw new IOException(binDirectory + " does not contain PostgreSQL's initdb");
        }
        PostgresServer server = new PostgresServer(binDirectory);
        Runtime.getRuntime().addShutdownHook(server.shutdownHook);
        try {
            server.startServer(settings, launcher);
        } catch (IOException exception) {
            server.close();
            throw exception;
        }
        return server;
    }

    /** Returns settings for a dedicated server with SSDs and 2,000 connections. Commits stay durable. */
    public static Map<String, String> createTunedSettings() {
        long memoryMegabytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        int coreCount = Runtime.getRuntime().availableProcessors();
        Map<String, String> settings = new LinkedHashMap<>();
        settings.put("max_connections", "2500");
        settings.put("shared_buffers", memoryMegabytes / 4 + "MB");
        settings.put("effective_cache_size", memoryMegabytes * 3 / 4 + "MB");
        settings.put("work_mem", "64MB");
        settings.put("maintenance_work_mem", Math.min(2047, memoryMegabytes / 16) + "MB");
        settings.put("wal_level", "minimal");
        settings.put("max_wal_senders", "0");
        settings.put("wal_buffers", "256MB");
        settings.put("max_wal_size", "16GB");
        settings.put("checkpoint_timeout", "30min");
        settings.put("random_page_cost", "1.1");
        settings.put("effective_io_concurrency", "200");
        settings.put("jit", "off");
        settings.put("max_worker_processes", Integer.toString(coreCount + 8));
        settings.put("max_parallel_workers", Integer.toString(coreCount));
        settings.put("max_parallel_maintenance_workers", Integer.toString(Math.min(8, coreCount)));
        settings.put("autovacuum_vacuum_cost_limit", "2000");
        return settings;
    }

    public int getPort() {
        return port;
    }

    public String getPassword() {
        return password;
    }

    public Connection connect(String database) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/" + database, USER, password);
    }

    /** Stops the server as a crash would, runs {@code command} in the parent of its data directory {@code data}, and starts it again. */
    public void restartAfterCommand(String... command) throws IOException {
        runProgram(List.of(), "pg_ctl", "-D", "data", "--mode=immediate", "--wait", "stop");
        runProgram(List.of(), command[0], Arrays.copyOfRange(command, 1, command.length));
        runProgram(List.of(), "pg_ctl", "-D", "data", "-l", "server.log", "--wait", "start");
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        stopServer();
    }

    private void startServer(Map<String, String> settings, List<String> launcher) throws IOException {
        Files.writeString(directory.resolve("password"), password);
        if (RUNS_AS_ROOT) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER));
        }
        runProgram(
                List.of(),
                "initdb",
                "-D",
                "data",
                "-U",
                USER,
                "--pwfile=password",
                "--auth=scram-sha-256",
                "--locale=C",
                "--encoding=UTF8",
                "--no-sync");
        StringBuilder configuration = new StringBuilder(
                "listen_addresses = '127.0.0.1'\nunix_socket_directories = ''\nport = " + port + "\n");
        settings.forEach(
                (name, value) -> configuration.append("%s = '%s'%n".formatted(name, value.replace("'", "''"))));
        Files.writeString(directory.resolve("data/postgresql.conf"), configuration, StandardOpenOption.APPEND);
        try {
            runProgram(launcher, "pg_ctl", "-D", "data", "-l", "server.log", "--wait", "start");
        } catch (IOException exception) {
            Path log = directory.resolve("server.log");
            throw new IOException(exception.getMessage() + (Files.exists(log) ? Files.readString(log) : ""), exception);
        }
    }

    private void stopServer() {
        try {
            if (Files.exists(directory.resolve("data/postmaster.pid"))) {
                runProgram(List.of(), "pg_ctl", "-D", "data", "--mode=immediate", "--wait", "stop");
            }
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void runProgram(List<String> launcher, String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(launcher);
        if (RUNS_AS_ROOT) {
            command.addAll(List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups"));
        }
        command.add(binDirectory.resolve(program).toString());
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(program + " failed: " + output);
        }
    }
}
