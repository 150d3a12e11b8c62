/** Row versions that store some columns and inherit the others from a base row. See docs/internals/formats.md. */
@NullMarked
package io.wharf.table.partial;

import org.jspecify.annotations.NullMarked;
