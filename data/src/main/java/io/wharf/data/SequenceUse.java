package io.wharf.data;

import java.util.Set;

/** What a function does with a sequence. */
public enum SequenceUse {
    ADVANCE,
    SET,
    /** {@code currval} and the catalogs. */
    INSPECT,
    /** The sequence in a FROM clause. */
    SCAN;

    /** Returns the privileges of which the user needs one. */
    public Set<Privilege> getPrivileges() {
        return switch (this) {
            case ADVANCE -> Set.of(Privilege.USAGE, Privilege.UPDATE);
            case SET -> Set.of(Privilege.UPDATE);
            case INSPECT -> Set.of(Privilege.USAGE, Privilege.SELECT);
            case SCAN -> Set.of(Privilege.SELECT);
        };
    }
}
