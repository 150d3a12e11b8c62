package io.wharf.cluster.structure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** No package may join a dependency cycle, and one that leaves its cycle must leave {@link #REMAINING_CYCLES}. */
class PackageCycleTest {
    private static final String PREFIX = "io.wharf.";

    /** The packages of each set all depend on each other. See docs/known-issues.md. */
    private static final Set<Set<String>> REMAINING_CYCLES = Set.of(
            Set.of("common", "common.memory"),
            Set.of("store", "store.protocol"),
            Set.of("data", "data.format", "data.vector"),
            Set.of("sql.binder", "sql.system"),
            Set.of("sql.ast", "sql.command", "sql.function", "sql.parser", "sql.plan"),
            Set.of("engine.access", "engine.history", "engine.session", "engine.transaction", "engine.write"),
            Set.of("server.console", "server.node"),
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
    void rejectsNewPackageCycles() {
        MutableGraph<String> packages = GraphBuilder.directed().build();
        for (JavaClass origin : new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .withImportOption(location -> !location.contains("-tests.jar"))
                .importPackages("io.wharf")) {
            for (Dependency dependency : origin.getDirectDependenciesFromSelf()) {
                String target = dependency.getTargetClass().getPackageName();
                if (target.startsWith(PREFIX) && !target.equals(origin.getPackageName())) {
                    packages.putEdge(
                            origin.getPackageName().substring(PREFIX.length()), target.substring(PREFIX.length()));
                }
            }
        }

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
}
