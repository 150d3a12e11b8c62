/** Deletes the rows that have exceeded the retention period of their table. */
@NullMarked
package io.wharf.engine.retention;

import org.jspecify.annotations.NullMarked;
