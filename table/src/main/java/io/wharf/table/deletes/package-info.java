/** The formats, the writer and the cache of the deletion masks and row id sets that are in storage. See journal/delete-runs.md. */
@NullMarked
package io.wharf.table.deletes;

import org.jspecify.annotations.NullMarked;
