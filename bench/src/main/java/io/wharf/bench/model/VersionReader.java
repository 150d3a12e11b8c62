package io.wharf.bench.model;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Reads which rows the past versions of the shipments table have. */
public interface VersionReader {
    /** The closed range of the readable versions. */
    record Range(long oldestVersion, long currentVersion) {}

    /** Keeps the server from collecting the versions that are readable now. */
    void retainVersions() throws SQLException;

    Range readRange() throws SQLException;

    /** Returns those of {@code positions} whose rows exist at {@code version}. */
    Set<Integer> listExistingRows(long version, List<Integer> positions) throws SQLException;
}
