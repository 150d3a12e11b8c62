package io.wharf.executor.printer;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One SELECT under construction. Consecutive plan nodes share a block while their clauses follow SQL's order of
 * evaluation, because each level of nesting costs DuckDB parsing and binding time.
 */
final class SelectBlock {
    /** In order of evaluation. */
    enum Clause {
        FROM("FROM"),
        WHERE("WHERE"),
        GROUP_BY("GROUP BY"),
        SELECT("SELECT"),
        ORDER_BY("ORDER BY"),
        LIMIT("LIMIT"),
        WITH("WITH");

        private final String keyword;

        Clause(String keyword) {
            this.keyword = keyword;
        }
    }

    private static final List<Clause> TEXT_ORDER = List.of(
            Clause.WITH, Clause.SELECT, Clause.FROM, Clause.WHERE, Clause.GROUP_BY, Clause.ORDER_BY, Clause.LIMIT);

    private final TreeMap<Clause, String> clauses = new TreeMap<>();
    private final Supplier<String> aliases;
    private boolean isJoin;

    SelectBlock(String fromItem, Supplier<String> aliases) {
        this.aliases = aliases;
        clauses.put(Clause.FROM, fromItem);
    }

    /** Returns a block that applies {@code clause} to the rows of this one. */
    SelectBlock addClause(Clause clause, String text) {
        boolean projectsSortedRows =
                clause == Clause.SELECT && clauses.lastKey() == Clause.ORDER_BY && !clauses.containsKey(Clause.SELECT);
        // ORDER BY expressions must not depend on whether a name means an input column or an output alias.
        boolean sortsAliases = clause == Clause.ORDER_BY && clauses.containsKey(Clause.SELECT) && text.contains("(");
        boolean fits = projectsSortedRows || (clauses.lastKey().compareTo(clause) < 0 && !sortsAliases);
        SelectBlock block = fits ? this : new SelectBlock(printSubquery(), aliases);
        block.clauses.put(clause, text);
        return block;
    }

    /** Returns a block with the same rows, whose further clauses are evaluated after any ORDER BY of this one. */
    SelectBlock finishSort() {
        return clauses.containsKey(Clause.ORDER_BY) ? new SelectBlock(printSubquery(), aliases) : this;
    }

    /** Returns a block that joins this one with {@code right}. */
    SelectBlock addJoin(String joinKeywords, SelectBlock right, String conditionClause) {
        String leftItem = clauses.size() == 1 ? clauses.firstEntry().getValue() : printSubquery();
        boolean isSimpleItem = right.clauses.size() == 1 && !right.isJoin && !joinKeywords.endsWith("LATERAL");
        String rightItem = isSimpleItem ? right.clauses.firstEntry().getValue() : right.printSubquery();
        SelectBlock block = new SelectBlock(leftItem + " " + joinKeywords + " " + rightItem + conditionClause, aliases);
        block.isJoin = true;
        return block;
    }

    /** Returns the block that {@code ifAny} makes of this one if any row satisfies {@code condition}, and otherwise that of {@code ifNone}. */
    SelectBlock addBranches(String condition, UnaryOperator<SelectBlock> ifAny, UnaryOperator<SelectBlock> ifNone) {
        String name = aliases.get();
        String test = "EXISTS (SELECT 1 FROM %s WHERE %s)".formatted(name, condition);
        return new SelectBlock(
                "(WITH %s AS MATERIALIZED (%s) (%s) UNION ALL (%s)) %s"
                        .formatted(
                                name,
                                printSql(),
                                ifAny.apply(new SelectBlock(name, aliases).addClause(Clause.WHERE, test))
                                        .printSql(),
                                ifNone.apply(new SelectBlock(name, aliases).addClause(Clause.WHERE, "NOT " + test))
                                        .printSql(),
                                aliases.get()),
                aliases);
    }

    String printSql() {
        StringBuilder sql = new StringBuilder();
        for (Clause clause : TEXT_ORDER) {
            String text = clauses.getOrDefault(clause, clause == Clause.SELECT ? "*" : null);
            if (text != null) {
                sql.append(sql.isEmpty() ? "" : " ")
                        .append(clause.keyword)
                        .append(' ')
                        .append(text);
            }
        }
        return sql.toString();
    }

    private String printSubquery() {
        return "(" + printSql() + ") " + aliases.get();
    }
}
