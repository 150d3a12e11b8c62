/** Uploads and downloads the checkpoints of a database's state. */
@NullMarked
package io.wharf.table.checkpoint;

import org.jspecify.annotations.NullMarked;
