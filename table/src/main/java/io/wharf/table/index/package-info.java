/** Searches of a table by key. */
@NullMarked
package io.wharf.table.index;

import org.jspecify.annotations.NullMarked;
