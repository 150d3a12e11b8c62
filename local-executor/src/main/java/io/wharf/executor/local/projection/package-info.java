/** The operators that answer from the stored totals and sorted entries of projections. See journal/projection-matching.md. */
@NullMarked
package io.wharf.executor.local.projection;

import org.jspecify.annotations.NullMarked;
