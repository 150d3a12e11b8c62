package io.wharf.sql.binder;

import io.wharf.data.AccessList;
import io.wharf.data.RowPolicy;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The roles of one statement, as far as they select the policies of row security. */
public interface PolicyRoles {
    /** For text that is bound only to be inspected, and never runs. */
    PolicyRoles EXEMPT = (_, _) -> Optional.empty();

    /**
     * Returns the policies of {@code table} whose roles include a reader, or nothing if row security does not apply to that reader.
     *
     * @param viewOwnerId the reader; null for the statement's user
     */
    Optional<List<RowPolicy>> selectPolicies(AccessList table, @Nullable String viewOwnerId);

    /** Returns whether the user is {@code ownerId} or inherits from it. Being a superuser counts only for null, which is no recorded owner. */
    default boolean inheritsOwner(@Nullable String ownerId) {
        return ownerId == null;
    }

    default boolean isSuperuser(String roleId) {
        return false;
    }
}
