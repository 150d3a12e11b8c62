package io.wharf.executor.local.summary;

import io.wharf.executor.local.runtime.Rows;

/**
 * What a query needs to know about a multiset of rows. One thread fills an instance; once shared, it is only read and
 * copied. It refers to no execution or snapshot. Two summaries that meet in a method come from the same factory.
 */
interface Summary {
    /** Requires a summary that is not a copy and has merged no other. */
    void addRows(Rows rows);

    Rows buildResult();

    Summary createCopy();

    void addSummary(Summary other);

    /** The rows of {@code other} are among those of this summary. */
    void subtractSummary(Summary other);

    /** Returns false if a subtraction has removed too many of the extreme values or first rows to determine the result. */
    boolean isExact();

    /** Returns the number of groups, distinct values or rows, which determines the cost of {@link #addSummary}. */
    int getEntryCount();

    long getSizeBytes();
}
