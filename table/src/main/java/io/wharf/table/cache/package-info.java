/** A node's verified copies of stored objects, and the readers of data files. */
@NullMarked
package io.wharf.table.cache;

import org.jspecify.annotations.NullMarked;
