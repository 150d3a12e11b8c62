package io.wharf.sql.command;

import java.util.Set;

/** The options of COPY, validated and with PostgreSQL's defaults filled in. The sets hold indexes of copied columns. */
public record CopyOptions(
        Format format,
        char delimiter,
        String nullText,
        Header header,
        char quote,
        char escape,
        Set<Integer> forceQuote,
        Set<Integer> forceNotNull,
        Set<Integer> forceNull) {
    public enum Format {
        TEXT,
        CSV,
        BINARY
    }

    public enum Header {
        ABSENT,
        PRESENT,
        MATCH
    }
}
