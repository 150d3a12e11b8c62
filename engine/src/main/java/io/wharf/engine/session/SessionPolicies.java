package io.wharf.engine.session;

import io.wharf.catalog.AccessPolicy;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.access.PolicyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The access policy with the changes of one session's open transaction, which other sessions see after its commit. */
final class SessionPolicies implements PolicyStore {
    private record View(AccessPolicy committed, AccessPolicy changed) {}

    private final PolicyStore committedPolicies;
    private final List<UnaryOperator<AccessPolicy>> updates = new ArrayList<>(0);
    private volatile @Nullable View view;

    SessionPolicies(PolicyStore committedPolicies) {
        this.committedPolicies = committedPolicies;
    }

    @Override
    public AccessPolicy getPolicy() {
        return addChanges(committedPolicies.getPolicy());
    }

    @Override
    public AccessPolicy readCurrentPolicy() {
        return addChanges(committedPolicies.readCurrentPolicy());
    }

    @Override
    public void updatePolicy(UnaryOperator<AccessPolicy> update) {
        AccessPolicy committed = committedPolicies.getPolicy();
        view = new View(committed, update.apply(addChanges(committed)));
        updates.add(update);
    }

    boolean hasChanges() {
        return view != null;
    }

    /** Stores all changes atomically. */
    void commitChanges() {
        // A store may repeat an update that it has applied, and a sequence of idempotent updates is not idempotent.
        String changeId = UUID.randomUUID().toString();
        AtomicReference<@Nullable AccessPolicy> attemptedBase = new AtomicReference<>();
        committedPolicies.updatePolicy(policy -> {
            if (policy.recentChangeIds().contains(changeId)) {
                return policy;
            }
            AccessPolicy previousBase = attemptedBase.getAndSet(policy);
            if (previousBase != null && !policy.listsAllChangesSince(previousBase)) {
                throw new WharfException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the outcome of the change to roles or databases is unknown, because too many other changes followed its write");
            }
            AccessPolicy updated = applyUpdates(policy);
            return updated.equals(policy) ? policy : updated.recordChange(changeId);
        });
    }

    void discardChanges() {
        view = null;
        updates.clear();
    }

    private AccessPolicy addChanges(AccessPolicy committed) {
        View current = view;
        if (current == null) {
            return committed;
        }
        if (!current.committed.equals(committed)) {
            current = new View(committed, applyUpdates(committed));
            view = current;
        }
        return current.changed;
    }

    AccessPolicy applyUpdates(AccessPolicy committed) {
        AccessPolicy policy = committed;
        for (UnaryOperator<AccessPolicy> update : updates) {
            policy = update.apply(policy);
        }
        return policy;
    }
}
