/** Runs the statements that change a setting one row at a time. */
@NullMarked
package io.wharf.executor.rowwise;

import org.jspecify.annotations.NullMarked;
