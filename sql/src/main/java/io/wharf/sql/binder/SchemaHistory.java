package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.sql.plan.Plan;

/** The binder's access to other catalogs than that of its environment: past versions of the database, and other databases. */
public interface SchemaHistory {
    SchemaHistory UNAVAILABLE = _ -> {
        throw WharfException.createUnsupported("a past version in this context");
    };

    record PastCatalog(long version, SchemaCatalog catalog) {}

    /** Evaluates {@code point}, which yields one version (bigint) or time (timestamptz), and returns the catalog at that point. */
    PastCatalog openVersion(Plan point);

    record DatabaseCatalog(String databaseId, SchemaCatalog catalog) {}

    /** Returns the catalog of another database. Throws 3D000 if it does not exist, and 42501 without CONNECT. */
    default DatabaseCatalog openDatabase(String databaseName) {
        throw WharfException.createUnsupported("a cross-database reference in this context");
    }
}
