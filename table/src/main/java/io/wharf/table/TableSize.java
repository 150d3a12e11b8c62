package io.wharf.table;

/**
 * What one table stores. Its unflushed rows include the deleted ones.
 *
 * @param unflushedBytes the decoded size of the unflushed rows
 */
public record TableSize(
        long liveRowCount, int fileCount, long fileBytes, long unflushedRowCount, long unflushedBytes) {}
