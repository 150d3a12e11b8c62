package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;

/** Compares the answers from projections with scans by the general executor. */
abstract class ProjectionTestBase extends StoredIndexTestBase {
    /** Returns the lines of EXPLAIN on projections, without their first word. */
    static List<String> listProjectionNotes(TestSession session, String sql) {
        String prefix = "Projection ";
        return session.query("EXPLAIN " + sql).stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> line.substring(prefix.length()))
                .toList();
    }

    /** Asserts that {@code sql} reads {@code expectedSource}, such as "by_time: totals", and has the rows of a scan in any order. */
    static void assertAnswer(TestSession session, String sql, String expectedSource) {
        List<String> rows = session.query(sql);
        session.execute("SET enable_local_executor = off");
        List<String> expectedRows = session.query(sql);
        session.execute("RESET enable_local_executor");
        if (sql.contains("LIMIT")) {
            assertThat(rows).as(sql).isEqualTo(expectedRows);
        } else {
            assertThat(rows.stream().sorted())
                    .as(sql)
                    .containsExactlyElementsOf(expectedRows.stream().sorted().toList());
        }
        List<String> notes = listProjectionNotes(session, sql);
        assertThat(notes.stream()
                        .filter(note -> !note.contains(" is not used: "))
                        .collect(Collectors.joining(", ")))
                .as(() -> sql + "\n" + String.join("\n", session.query("EXPLAIN " + sql)))
                .matches(expectedSource);
    }
}
