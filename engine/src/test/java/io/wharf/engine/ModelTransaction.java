package io.wharf.engine;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The model of one transaction's view. A database state is a map from id to table. The model compares values only, and
 * knows nothing of row ids, segments or change counts.
 */
final class ModelTransaction {
    static final String CONFLICT = "40001";

    /** The error that the engine must report. Its message is the SQLSTATE. */
    static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        Failure(String sqlState) {
            super(sqlState);
        }
    }

    /** {@code view} is the committed state {@code base} with the transaction's changes. */
    record Changes(Map<Long, ModelTable> base, Map<Long, ModelTable> view) {}

    /** The committed version of each table at the first read. A rollback to a savepoint keeps it. */
    private final Map<Long, ModelTable> firstReads = new HashMap<>();

    Changes changes;

    ModelTransaction(Map<Long, ModelTable> committed) {
        changes = new Changes(committed, committed);
    }

    static Optional<ModelTable> findTable(Map<Long, ModelTable> state, String name) {
        return state.values().stream()
                .filter(table -> table.getName().equals(name))
                .findFirst();
    }

    /** A statement that fails reads nothing. */
    TestSession.Result runStatement(ModelStatement statement) {
        Set<Long> readIds = Set.copyOf(firstReads.keySet());
        try {
            return statement.model().apply(this);
        } catch (Failure failure) {
            firstReads.keySet().retainAll(readIds);
            throw failure;
        }
    }

    boolean hasChanges() {
        return !changes.base.equals(changes.view);
    }

    /** Resolves {@code name} for a statement that reads no row. */
    ModelTable getTable(String name) {
        return findTable(changes.view, name).orElseThrow(() -> new Failure("42P01"));
    }

    ModelTable readTable(String name) {
        ModelTable table = getTable(name);
        firstReads.computeIfAbsent(table.id(), changes.base::get);
        return table;
    }

    void putTable(ModelTable table) {
        if (findTable(changes.view, table.getName()).orElse(table).id() != table.id()) {
            throw new Failure("42P07");
        }
        changes = new Changes(changes.base, new TreeMap<>(changes.view));
        changes.view.put(table.id(), table);
    }

    void dropTable(String name) {
        changes = new Changes(changes.base, new TreeMap<>(changes.view));
        changes.view.remove(getTable(name).id());
    }

    /** Moves the changes onto {@code committed}, or throws {@link #CONFLICT} if that would lose a committed change. */
    void rebaseChanges(Map<Long, ModelTable> committed) {
        for (ModelTable table : changes.base.values()) {
            ModelTable current = committed.get(table.id());
            if (current != null
                    && (isDiscarded(table) || (isReplaced(table) && firstReads.containsKey(table.id())))
                    && !(current.rows().equals(table.rows())
                            && current.rows()
                                    .equals(firstReads
                                            .getOrDefault(table.id(), table)
                                            .rows()))) {
                throw new Failure(CONFLICT);
            }
        }
        Map<Long, ModelTable> merged = mergeMaps(
                changes.base,
                changes.view,
                committed,
                id -> mergeTables(changes.base.get(id), changes.view.get(id), committed.get(id)));
        if (merged.values().stream().map(ModelTable::getName).distinct().count() < merged.size()) {
            throw new Failure(CONFLICT);
        }
        changes = new Changes(committed, merged);
    }

    private boolean isDiscarded(ModelTable table) {
        ModelTable own = changes.view.get(table.id());
        return own == null
                || own.definition().generation() != table.definition().generation()
                || table.getColumns().stream()
                        .anyMatch(column -> own.getColumns().stream().noneMatch(kept -> kept.id() == column.id()));
    }

    private boolean isReplaced(ModelTable table) {
        ModelTable own = changes.view.get(table.id());
        return findTable(changes.view, table.getName()).orElse(table).id() != table.id()
                || table.getColumns().stream()
                        .anyMatch(column ->
                                own.findColumn(column.name()).orElse(column).id() != column.id());
    }

    private static @Nullable ModelTable mergeTables(
            ModelTable base, @Nullable ModelTable own, @Nullable ModelTable other) {
        if (own == null || other == null) {
            // Privileges end with their table, so dropping it loses no change of them.
            ModelTable remaining = own == null ? other : own;
            return mergeValues(base, null, remaining == null ? null : remaining.withPrivileges(base.privileges()));
        }
        return new ModelTable(
                base.id(),
                mergeValues(base.definition(), own.definition(), other.definition()),
                mergeMaps(base.rows(), own.rows(), other.rows(), _ -> {
                    throw new Failure(CONFLICT);
                }),
                mergeValues(base.privileges(), own.privileges(), other.privileges()));
    }

    private static <V> V mergeValues(V base, V own, V other) {
        if (!base.equals(own) && !base.equals(other)) {
            throw new Failure(CONFLICT);
        }
        return base.equals(own) ? other : own;
    }

    /** A three-way merge. {@code resolver} yields the value of a key that both sides changed. */
    private static <V> SortedMap<Long, V> mergeMaps(
            Map<Long, V> base, Map<Long, V> own, Map<Long, V> other, Function<Long, V> resolver) {
        SortedMap<Long, V> merged = new TreeMap<>(other);
        for (long key : Sets.union(base.keySet(), own.keySet())) {
            if (!Objects.equals(own.get(key), base.get(key))) {
                merged.compute(
                        key, (_, value) -> Objects.equals(value, base.get(key)) ? own.get(key) : resolver.apply(key));
            }
        }
        return merged;
    }
}
