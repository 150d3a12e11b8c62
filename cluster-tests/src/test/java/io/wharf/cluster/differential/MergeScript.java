package io.wharf.cluster.differential;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/** Generates a MERGE for each combination of absent, conditional and unconditional clauses of the three match kinds. */
final class MergeScript {
    private MergeScript() {}

    /** {@code constraint} applies to the target's join column. */
    static List<String> generateLines(String constraint) {
        List<String> lines = new ArrayList<>(List.of(
                "CREATE TABLE t (id int %s, v int);".formatted(constraint),
                "CREATE TABLE s (id int, v int);",
                "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3), (4, 4), (7, NULL);",
                "INSERT INTO s VALUES (3, 13), (4, 14), (5, 15), (6, 16), (8, NULL);"));
        for (List<String> clauses : Lists.cartesianProduct(
                listClauses("MATCHED", "t.v", "UPDATE SET v = s.v", "DELETE"),
                listClauses("NOT MATCHED", "s.v", "INSERT VALUES (s.id, s.v)", "DO NOTHING"),
                listClauses("NOT MATCHED BY SOURCE", "t.v", "UPDATE SET v = -t.v", "DELETE"))) {
            lines.addAll(List.of(
                    "BEGIN;",
                    "MERGE INTO t USING s ON t.id = s.id %s;".formatted(String.join(" ", clauses)),
                    "SELECT * FROM t ORDER BY id, v;",
                    "ROLLBACK;"));
        }
        return lines;
    }

    private static List<String> listClauses(String matchKind, String column, String firstAction, String secondAction) {
        String unconditional = "WHEN %s THEN ".formatted(matchKind);
        String conditional = "WHEN %s AND %s %% 2 = 0 THEN ".formatted(matchKind, column);
        return List.of(
                "",
                unconditional + firstAction,
                unconditional + secondAction,
                conditional + firstAction,
                conditional + firstAction + " " + unconditional + secondAction,
                conditional + "DO NOTHING " + unconditional + firstAction);
    }
}
