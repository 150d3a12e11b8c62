package io.wharf.cluster.structure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No package may join a dependency cycle, and one that leaves its cycle must leave {@link #REMAINING_CYCLES}. */
class PackageCycleTest {
    private static final Pattern DEPENDENCY =
            Pattern.compile("^ +io\\.wharf\\.(\\S+) +-> io\\.wharf\\.(\\S+)", Pattern.MULTILINE);

    /** The packages of each set all depend on each other. See journal/packed-descriptors.md. */
    private static final Set<Set<String>> REMAINING_CYCLES = Set.of(
            Set.of("common", "common.memory"),
            Set.of("store", "store.protocol"),
            Set.of("data", "data.format", "data.vector"),
            Set.of("sql.binder", "sql.system"),
            Set.of("sql.ast", "sql.command", "sql.function", "sql.parser", "sql.plan"),
            Set.of("engine.access", "engine.history", "engine.session", "engine.transaction", "engine.write"),
            Set.of("server.console", "server.local", "server.node"),
            Set.of(
                    "table",
                    "table.cache",
                    "table.index",
                    "table.partial",
                    "table.projection",
                    "table.projection.run",
                    "table.projection.state",
                    "table.reference",
                    "table.state",
                    "table.write"));

    @Test
    void rejectsNewPackageCycles() throws IOException {
        MutableGraph<String> packages = GraphBuilder.directed().build();
        DEPENDENCY.matcher(runJdeps()).results().forEach(match -> packages.putEdge(match.group(1), match.group(2)));

        Set<Set<String>> cycles = packages.nodes().stream()
                .<Set<String>>map(name -> {
                    Set<String> component = new TreeSet<>(Graphs.reachableNodes(packages, name));
                    component.retainAll(Graphs.reachableNodes(Graphs.transpose(packages), name));
                    return component;
                })
                .filter(component -> component.size() > 1)
                .collect(Collectors.toSet());

        assertThat(cycles).containsExactlyInAnyOrderElementsOf(REMAINING_CYCLES);
    }

    /** Returns the dependencies between the packages of all modules' main classes. */
    private static String runJdeps() throws IOException {
        List<String> arguments = new ArrayList<>(List.of("-verbose:package", "-e", "io\\.wharf\\..*"));
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            modules.filter(module -> Files.isDirectory(module.resolve("src/main/java")))
                    .forEach(module ->
                            arguments.add(module.resolve("target/classes").toString()));
        }
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitCode =
                ToolProvider.findFirst("jdeps").orElseThrow().run(writer, writer, arguments.toArray(String[]::new));
        assertThat(exitCode).as(output::toString).isZero();
        return output.toString();
    }
}
