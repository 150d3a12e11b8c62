package io.wharf.cluster.differential;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** One interaction with a server. If {@code isRefused}, Wharf documents it as unsupported. */
record Step(String text, boolean isRefused, Probe probe) {
    /** Returns what a client observes, as lines of text. */
    @FunctionalInterface
    interface Probe {
        List<String> observe(Connection connection) throws SQLException, IOException;
    }

    Step(String text, Probe probe) {
        this(text, false, probe);
    }
}
