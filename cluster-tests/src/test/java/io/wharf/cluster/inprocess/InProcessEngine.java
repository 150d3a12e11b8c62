package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.wharf.catalog.Catalog;
import io.wharf.engine.Engine;
import io.wharf.engine.EngineOptions;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlSession;
import io.wharf.executor.QueryExecutor;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The SQL engine of an {@link InProcessNode}. It has no executor, so it runs only commands. */
final class InProcessEngine implements AutoCloseable {
    private final Engine engine;

    InProcessEngine(InProcessNode node) {
        engine = new Engine(
                new Catalog(node.store),
                node.service,
                Reflection.newProxy(QueryExecutor.class, (_, _, _) -> null),
                (_, _) -> Optional.empty(),
                EngineOptions.createDefault(
                        node.nodeId,
                        node.service.getNode().getGroupName(),
                        Path.of(System.getProperty("java.io.tmpdir"))));
    }

    /** Logs in as {@code admin}, which reads the policy, and executes {@code sql}. */
    void executeString(String databaseName, String sql) {
        assertThat(engine.findVerifier("admin")).isPresent();
        try (SqlSession session = engine.openSession(
                "admin",
                databaseName,
                1,
                Map.of(),
                Reflection.newProxy(
                        SessionClient.class,
                        (proxy, method, arguments) -> method.isDefault()
                                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                                : null))) {
            for (SqlSession.ParsedStatement statement : session.parseStatements(sql)) {
                var _ = session.executeStatement(session.prepareStatement(statement, List.of()), List.of(), false);
            }
            session.finishImplicitTransaction();
        }
    }

    @Override
    public void close() {
        engine.close();
    }
}
