package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.sql.plan.Plan;
import org.jspecify.annotations.Nullable;

/** The binder's access to other catalogs than that of its environment: past versions of the database, and other databases. */
public interface SchemaHistory {
    SchemaHistory UNAVAILABLE = _ -> {
        throw WharfException.createUnsupported("a past version in this context");
    };

    record PastCatalog(long version, SchemaCatalog catalog) {}

    /** Evaluates {@code point}, which yields one version (bigint) or time (timestamptz), and returns the catalog at that point. */
    PastCatalog openVersion(Plan point);

    /** The catalogs of two versions. {@code start} is null if the earlier one stands for the empty table. */
    record ChangeBounds(@Nullable PastCatalog start, PastCatalog end) {}

    /** Returns the committed version of the statement's snapshot. */
    default PastCatalog openSnapshotVersion() {
        throw WharfException.createUnsupported("CHANGES in this context");
    }

    /**
     * Returns the position of {@code holder} in the table {@code tableId}, and the snapshot at which the transaction first asked for it.
     * Throws 72000 if the position has expired, and 55000 if there is none.
     */
    default ChangeBounds openPosition(RelationDefinition holder, long tableId) {
        throw WharfException.createUnsupported("a stream in this context");
    }

    record DatabaseCatalog(String databaseId, SchemaCatalog catalog) {}

    /** Returns the catalog of another database. Throws 3D000 if it does not exist, and 42501 without CONNECT. */
    default DatabaseCatalog openDatabase(String databaseName) {
        throw WharfException.createUnsupported("a cross-database reference in this context");
    }
}
