package io.wharf.sql.binder;

import io.wharf.data.TableDefinition;
import io.wharf.sql.command.Write;
import io.wharf.sql.command.WriteKeys;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions the changes of a write by key, so that those of some keys may come from a second run and the others from
 * the first. The key is the primary key if possible, and otherwise the join columns of a MERGE or some columns of an INSERT.
 *
 * @param changes the write's query, with the key of each change
 * @param target a scan of the target, with the key of each row
 * @param join the join of the source to the target of a MERGE or upsert
 * @param keptByInserts see {@link WriteKeys}
 */
public record KeyAnalysis(KeyPath changes, KeyPath target, Plan.@Nullable Join join, boolean keptByInserts) {
    /** Returns null if the write changes primary keys, has no key, or makes an arbitrary choice that affects several keys. */
    public static @Nullable KeyAnalysis analyzeWrite(Write write) {
        WriteKeys keys = write.keys();
        Plan plan = PlanInliner.inlineSubplans(write.changes());
        if (keys == null || !(plan instanceof Plan.Project project)) {
            return null;
        }
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        Plan.Join join = nodes.stream()
                .filter(node -> node instanceof Plan.Join candidate && KeyPath.isTargetScan(candidate.right()))
                .map(Plan.Join.class::cast)
                .findFirst()
                .orElse(null);
        KeyAnalysis analysis = nodes.stream()
                .filter(KeyPath::isTargetScan)
                .findFirst()
                .map(scan -> new KeyAnalysis(
                        new KeyPath(plan, keys.sourceKeys(), List.of()),
                        new KeyPath(scan, keys.targetKeys(), List.of()),
                        join,
                        keys.keptByInserts()))
                .orElseGet(() -> analyzeInsert(write.table(), project, keys.sourceKeys()));
        return analysis.changes.keys().isEmpty()
                        || analysis.changes.listInputs().isEmpty()
                        || Determinism.sharesChoice(analysis.changes, Determinism::isDeterministic)
                ? null
                : analysis;
    }

    /** Returns whether the key of each change is the primary key of its row. */
    public boolean isByPrimaryKey() {
        return keptByInserts && !target.findPrimaryKeyIndexes().isEmpty();
    }

    /** Returns whether a MERGE acts on target rows that match no source row. */
    public boolean keepsTargetRows() {
        return join != null && (join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL);
    }

    public Plan.TableScan getTargetScan() {
        return (Plan.TableScan) target.plan();
    }

    static List<Expression> selectPrimaryKey(TableDefinition table, List<Expression> row) {
        return selectElements(row, table.primaryKey());
    }

    /** Returns whether each primary key column of {@code newRow} is that of {@code oldRow}, or the source key that equals it. */
    static boolean keepsPrimaryKey(
            TableDefinition table, List<Expression> oldRow, List<Expression> newRow, WriteKeys keys) {
        return table.primaryKey().stream().allMatch(index -> {
            int keyIndex = keys.targetKeys().indexOf(oldRow.get(index));
            return newRow.get(index).equals(oldRow.get(index))
                    || (keyIndex >= 0
                            && haveEqualValues(
                                    newRow.get(index), keys.sourceKeys().get(keyIndex)));
        });
    }

    /** Returns the equalities in the {@code condition} of a MERGE: only those on the primary key if each of its columns has one. */
    static WriteKeys findMergeKeys(
            Plan source,
            Plan.TableScan scan,
            Expression condition,
            List<List<Expression>> insertedRows,
            boolean everyRowActs) {
        boolean skipsMatches = !everyRowActs && !insertedRows.isEmpty();
        KeyPath.Link link = KeyPath.findEqualities(scan, source.outputs(), Expressions.splitConjuncts(condition));
        if (link == null || scan.table().primaryKey().isEmpty()) {
            return new WriteKeys(List.of(), List.of(), false, skipsMatches);
        }
        List<Integer> indexes = link.inner().findPrimaryKeyIndexes();
        if (indexes.isEmpty()) {
            indexes = IntStream.range(0, link.outerKeys().size())
                    .filter(index -> !Expressions.getReferencedSymbols(
                                    link.outerKeys().get(index))
                            .isEmpty())
                    .boxed()
                    .toList();
        }
        List<Expression> sourceKeys = selectElements(link.outerKeys(), indexes);
        List<Expression> targetKeys = selectElements(link.inner().keys(), indexes);
        boolean keptByInserts = insertedRows.stream().allMatch(row -> {
            Map<Symbol, Expression> values = new HashMap<>();
            IntStream.range(0, row.size())
                    .forEach(index -> values.put(scan.columns().get(index), row.get(index)));
            return IntStream.range(0, sourceKeys.size())
                    .allMatch(index -> haveEqualValues(
                            Expressions.replaceColumns(targetKeys.get(index), values), sourceKeys.get(index)));
        });
        return new WriteKeys(sourceKeys, targetKeys, keptByInserts, skipsMatches);
    }

    private static boolean haveEqualValues(Expression left, Expression right) {
        return KeyPath.removeLosslessCasts(left).equals(KeyPath.removeLosslessCasts(right));
    }

    private static KeyAnalysis analyzeInsert(TableDefinition table, Plan.Project plan, List<Expression> row) {
        List<Integer> indexes = chooseInsertKey(table, plan, row);
        List<Symbol> columns = IntStream.range(0, row.size())
                .mapToObj(index -> new Symbol(index, table.columns().get(index).type()))
                .toList();
        return new KeyAnalysis(
                new KeyPath(plan, selectElements(row, indexes), List.of()),
                new KeyPath(
                        new Plan.TableScan(table, columns, null),
                        selectElements(Field.referenceSymbols(columns), indexes),
                        List.of()),
                null,
                true);
    }

    /** Prefers the target's primary key, then a source's, and then all columns from the source that supplies the most. */
    private static List<Integer> chooseInsertKey(TableDefinition table, Plan.Project plan, List<Expression> row) {
        Map<Plan, List<Integer>> indexesByLeaf = new LinkedHashMap<>();
        for (int index = 0; index < row.size(); index++) {
            if (KeyPath.isKeyOver(row.get(index), plan.input().outputs())) {
                KeyPath leaf = new KeyPath(plan, List.of(row.get(index)), List.of()).findLeaf();
                if (!Expressions.getReferencedSymbols(leaf.keys().getFirst()).isEmpty()
                        && !Plans.hasAtMostOneRow(leaf.plan())) {
                    indexesByLeaf
                            .computeIfAbsent(leaf.plan(), _ -> new ArrayList<>())
                            .add(index);
                }
            }
        }
        if (!table.primaryKey().isEmpty()
                && indexesByLeaf.values().stream().anyMatch(indexes -> indexes.containsAll(table.primaryKey()))) {
            return table.primaryKey();
        }
        List<Integer> indexes = indexesByLeaf.entrySet().stream()
                .max(Comparator.comparingInt(entry -> entry.getKey() instanceof Plan.TableScan
                        ? entry.getValue().size()
                        : 0))
                .map(Map.Entry::getValue)
                .orElse(List.of());
        List<Integer> sourceKey = new KeyPath(plan, selectElements(row, indexes), List.of())
                .findLeaf()
                .findPrimaryKeyIndexes();
        return sourceKey.isEmpty() ? indexes : selectElements(indexes, sourceKey);
    }

    private static <T> List<T> selectElements(List<T> elements, List<Integer> indexes) {
        return indexes.stream().map(elements::get).toList();
    }
}
