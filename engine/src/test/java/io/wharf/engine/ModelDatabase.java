package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.wharf.common.WharfException;
import io.wharf.sql.command.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The committed state of the model, which is compared with the real database after every commit. */
final class ModelDatabase {
    private static final int PRINTED_TRACE_LINE_COUNT = 80;

    private final List<TestSession> observers;
    private final TestSession unprivileged;
    private final ModelScripts scripts;
    private final SortedMap<Long, Map<Long, ModelTable>> history = new TreeMap<>();
    private final List<String> trace = new ArrayList<>();
    private final Multiset<String> events = TreeMultiset.create();
    private Map<Long, ModelTable> committed = Map.of();
    private int commitCount;

    /** {@code observers} read the committed state in turn. {@code unprivileged} has only the privileges of PUBLIC. */
    ModelDatabase(List<TestSession> observers, TestSession unprivileged, ModelScripts scripts) {
        this.unprivileged = unprivileged;
        this.observers = observers;
        this.scripts = scripts;
        acceptCommit(List.of(committed));
    }

    Map<Long, ModelTable> getCommitted() {
        return committed;
    }

    int getCommitCount() {
        return commitCount;
    }

    List<ModelStatement> generateScript(ModelTransaction transaction) {
        return scripts.generateScript(transaction.changes.view(), history);
    }

    /** Continues with the one of {@code allowedStates} that the database is in. */
    void acceptCommit(List<Map<Long, ModelTable>> allowedStates) {
        assertThat(allowedStates)
                .withFailMessage("the commit loses a concurrent change or violates its isolation level; expected 40001")
                .isNotEmpty();
        TestSession observer = observers.get(commitCount++ % observers.size());
        List<String> actual = readState(observer);
        committed = allowedStates.stream()
                .filter(state -> formatState(state).equals(actual))
                .findFirst()
                .orElse(allowedStates.getLast());
        assertThat(actual).containsExactlyElementsOf(formatState(committed));
        history.put(Long.parseLong(observer.queryValue("SELECT current_version FROM wharf_history")), committed);
    }

    void checkFinalState() {
        observers.forEach(
                observer -> assertThat(readState(observer)).containsExactlyElementsOf(formatState(committed)));
    }

    void countEvent(String event) {
        events.add(event);
    }

    Multiset<String> getEvents() {
        return events;
    }

    void appendTrace(String line) {
        trace.add(line);
    }

    String formatTrace() {
        return String.join("\n", trace.subList(Math.max(0, trace.size() - PRINTED_TRACE_LINE_COUNT), trace.size()));
    }

    private boolean isReadableByPublic(String tableName) {
        try {
            unprivileged.execute("SELECT id FROM %s WHERE id = 0".formatted(tableName));
            return true;
        } catch (WharfException error) {
            assertThat(error.getSqlState().getCode()).isEqualTo("42501");
            return false;
        }
    }

    private List<String> readState(TestSession observer) {
        List<String> lines = new ArrayList<>();
        for (String name : observer.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1")) {
            lines.add(name + " readable: " + isReadableByPublic(name));
            lines.add(name
                    + observer.prepare("TABLE " + name).getResultColumns().stream()
                            .skip(1)
                            .map(ResultColumn::name)
                            .toList());
            observer.query("SELECT * FROM %s ORDER BY id".formatted(name)).forEach(row -> lines.add(name + ":" + row));
        }
        lines.addAll(
                observer.query(
                        "SELECT object_name, privilege_type FROM wharf_privileges WHERE grantee = 'PUBLIC' AND privilege_type IN ('SELECT', 'INSERT')"));
        return lines.stream().sorted().toList();
    }

    private static List<String> formatState(Map<Long, ModelTable> state) {
        List<String> lines = new ArrayList<>();
        for (String name : ModelScripts.TABLE_NAMES) {
            ModelTransaction.findTable(state, name).ifPresent(table -> {
                lines.add(name + " readable: " + table.privileges().contains("SELECT"));
                lines.add(name
                        + table.getColumns().stream()
                                .map(ModelTable.Column::name)
                                .toList());
                table.privileges().forEach(privilege -> lines.add(name + "|" + privilege));
                table.formatRows().forEach(row -> lines.add(name + ":" + row));
            });
        }
        return lines.stream().sorted().toList();
    }
}
