package io.wharf.engine.transaction;

import io.wharf.data.SchemaCatalog;
import java.util.Optional;

/** What a check of privileges must know about the snapshot of one database on which a statement runs. */
public interface SnapshotHolder {
    /** Returns whether the current statement has the snapshot of an earlier one, which can be of any age. */
    boolean reusesSnapshot();

    /** Returns the catalog of the snapshot without the transaction's own changes, or empty before the first snapshot. */
    Optional<SchemaCatalog> findBaseCatalog();
}
