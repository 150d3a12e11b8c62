package io.wharf.engine.session;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wharf.data.RelationDefinition;
import io.wharf.sql.parser.Keywords;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The temporary tables that the current transaction created with ON COMMIT DROP. Their ids are never reused. */
final class CommitDrops {
    private final SessionState session;
    private final Set<Long> tableIds = new HashSet<>();

    CommitDrops(SessionState session) {
        this.session = session;
    }

    /** Runs {@code creation}, which must not commit, and remembers the table that it creates, if any. */
    void trackCreation(Runnable creation) {
        session.transactions.getTransaction().enterBlock();
        Set<Long> previousIds = readTemporaryRelations().keySet();
        creation.run();
        tableIds.addAll(Sets.difference(readTemporaryRelations().keySet(), previousIds));
    }

    /** Stages the drop of each table that still exists, under its current name and with the views that read it. */
    void dropTables() {
        if (tableIds.isEmpty()) {
            return;
        }
        CommandExecutor commands = new CommandExecutor(session);
        for (RelationDefinition table :
                Maps.filterKeys(readTemporaryRelations(), tableIds::contains).values()) {
            String sql = "DROP TABLE pg_temp.%s CASCADE".formatted(Keywords.quoteIdentifier(table.name()));
            commands.executeStatement(
                    commands.prepareStatement(session.parseStatements(sql).getFirst(), List.of()), List.of(), false);
        }
    }

    void forgetTables() {
        tableIds.clear();
    }

    private Map<Long, RelationDefinition> readTemporaryRelations() {
        return session.transactions.getTransaction().peekCatalog(false).getRelations().stream()
                .filter(relation -> session.isOwnTemporarySchema(relation.schemaName()))
                .collect(Collectors.toMap(RelationDefinition::id, relation -> relation));
    }
}
