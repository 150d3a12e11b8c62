/** Small ranges of objects that carry their own checksums. */
@NullMarked
package io.wharf.table.page;

import org.jspecify.annotations.NullMarked;
