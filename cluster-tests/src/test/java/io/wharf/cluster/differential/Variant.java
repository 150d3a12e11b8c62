package io.wharf.cluster.differential;

import java.util.Map;

/** A way to run a script. Together, the variants cover both storage forms with both executors, and both protocols. */
enum Variant {
    TAIL_LOCAL(false, true, false),
    TAIL_GENERAL(false, false, true),
    FILES_LOCAL(true, true, true),
    FILES_GENERAL(true, false, false);

    /** More rows than one commit may send inline. */
    private static final int BULK_ROW_COUNT = 9000;

    private final boolean usesFiles;
    private final boolean usesLocalExecutor;
    private final boolean usesSimpleProtocol;

    Variant(boolean usesFiles, boolean usesLocalExecutor, boolean usesSimpleProtocol) {
        this.usesFiles = usesFiles;
        this.usesLocalExecutor = usesLocalExecutor;
        this.usesSimpleProtocol = usesSimpleProtocol;
    }

    boolean usesFiles() {
        return usesFiles;
    }

    boolean usesLocalExecutor() {
        return usesLocalExecutor;
    }

    /** Returns the value of {@code :bulk_rows}. A statement that adds so many rows writes all its rows to a file. */
    int getBulkRowCount() {
        return usesFiles ? BULK_ROW_COUNT : 0;
    }

    /** Statements with parameters always use the extended protocol: in text format, or else in binary format. */
    Map<String, String> getDriverProperties() {
        return usesSimpleProtocol
                ? Map.of("preferQueryMode", "extendedForPrepared", "prepareThreshold", "0")
                : Map.of("preferQueryMode", "extended", "prepareThreshold", "1");
    }
}
