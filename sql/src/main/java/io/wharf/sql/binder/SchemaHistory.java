package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.sql.plan.Plan;

/** The binder's access to past versions of the database. */
public interface SchemaHistory {
    SchemaHistory UNAVAILABLE = _ -> {
        throw WharfException.createUnsupported("a past version in this context");
    };

    record PastCatalog(long version, SchemaCatalog catalog) {}

    /** Evaluates {@code point}, which yields one version (bigint) or time (timestamptz), and returns the catalog at that point. */
    PastCatalog openVersion(Plan point);
}
