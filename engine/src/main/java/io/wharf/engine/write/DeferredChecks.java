package io.wharf.engine.write;

import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.table.write.Workspace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The modes of SET CONSTRAINTS in one transaction, and the foreign keys that it has yet to check. */
public final class DeferredChecks {
    /** Identifies a foreign key across renames and changes of its attributes. */
    private record KeyId(long childId, List<Integer> columnIds, long parentId) {
        KeyId(TableReference reference) {
            this(reference.child().id(), reference.key());
        }

        KeyId(long childId, ForeignKey key) {
            this(childId, key.columnIds(), key.parentId());
        }
    }

    /** Whether constraints are deferred. {@code allDeferred} is null until SET CONSTRAINTS ALL. */
    private record Modes(@Nullable Boolean allDeferred, Map<KeyId, Boolean> deferredByKey) {
        static final Modes INITIAL = new Modes(null, Map.of());

        boolean isDeferred(TableReference reference) {
            ForeignKey.Deferral deferral = reference.key().deferral();
            return deferral != ForeignKey.Deferral.NOT_DEFERRABLE
                    && deferredByKey.getOrDefault(
                            new KeyId(reference),
                            Objects.requireNonNullElse(
                                    allDeferred, deferral == ForeignKey.Deferral.INITIALLY_DEFERRED));
        }
    }

    /** Each value belongs to the last statement that has deferred the key's check. */
    private final Map<KeyId, ReferenceChecker> checkersByKey = new HashMap<>(0);

    /** The keys that a statement has deferred in the role replica, which also defers those that are not deferrable. */
    private final Set<KeyId> replicaKeyIds = new HashSet<>(0);

    private Modes modes = Modes.INITIAL;

    /** Makes each run of {@code statement} defer the checks that are deferred now. */
    public void attachStatement(WriteStatement statement) {
        Modes statementModes = modes;
        statement.setDeferral((reference, checker) -> {
            boolean isReplica = checker.scope().isReplica();
            if (isReplica) {
                replicaKeyIds.add(new KeyId(reference));
            }
            boolean isDeferred = isReplica || statementModes.isDeferred(reference);
            if (isDeferred) {
                checkersByKey.put(new KeyId(reference), checker);
            }
            return isDeferred;
        });
    }

    public boolean hasPendingChecks() {
        return !checkersByKey.isEmpty();
    }

    /** Returns the child tables of the foreign keys that are yet to be checked. */
    public List<TableDefinition> listPendingChildren(SchemaCatalog catalog) {
        return checkersByKey.keySet().stream()
                .flatMap(id -> catalog.findRelation(id.childId).stream())
                .map(TableDefinition.class::cast)
                .toList();
    }

    /** {@code references} is empty for ALL. */
    public void setModes(List<TableReference> references, boolean deferred) {
        Map<KeyId, Boolean> deferredByKey = new HashMap<>(modes.deferredByKey);
        references.forEach(reference -> deferredByKey.put(new KeyId(reference), deferred));
        modes = references.isEmpty() ? new Modes(deferred, Map.of()) : new Modes(modes.allDeferred, deferredByKey);
    }

    /** Returns the action that restores the current modes. */
    public Runnable saveModes() {
        Modes savedModes = modes;
        return () -> modes = savedModes;
    }

    /** Throws 23503 if {@code changes} violate a constraint that is no longer deferred. */
    public void checkImmediateKeys(Workspace changes) {
        forEachKey(
                changes,
                reference -> !modes.isDeferred(reference),
                (checker, reference) -> checker.checkTransaction(reference, changes));
    }

    /** Throws 23503 if {@code changes} violate a constraint that was deferred. */
    public void checkAllKeys(Workspace changes) {
        forEachKey(changes, _ -> true, (checker, reference) -> checker.checkTransaction(reference, changes));
    }

    /** Throws 23503 if {@code after} violates a constraint that was deferred. {@code before} violates none. */
    public void checkAllKeys(Workspace before, Workspace after) {
        forEachKey(after, _ -> true, (checker, reference) -> checker.checkCatchUp(reference, before, after));
    }

    /** Returns whether the transaction has dropped the keys with {@code id}, and none that it has added since has been deferrable. */
    private static boolean isReplacedByImmediateKey(KeyId id, Workspace changes) {
        for (TableDefinition table : changes.listAlteredDefinitions(id.childId).reversed()) {
            List<ForeignKey> keys = table.foreignKeys().stream()
                    .filter(key -> id.equals(new KeyId(table.id(), key)))
                    .toList();
            if (keys.isEmpty()) {
                return true;
            } else if (keys.stream().anyMatch(key -> key.deferral() != ForeignKey.Deferral.NOT_DEFERRABLE)) {
                return false;
            }
        }
        return false;
    }

    private void forEachKey(
            Workspace after, Predicate<TableReference> filter, BiConsumer<ReferenceChecker, TableReference> check) {
        checkersByKey.forEach((id, checker) -> {
            if (isReplacedByImmediateKey(id, after) && !replicaKeyIds.contains(id)) {
                return;
            }
            for (TableReference reference : after.getSnapshot().getCatalog().listReferences(id.childId)) {
                if (reference.key().isEnforced() && id.equals(new KeyId(reference)) && filter.test(reference)) {
                    checker.scope().resumeStatement();
                    check.accept(checker, reference);
                }
            }
        });
    }
}
