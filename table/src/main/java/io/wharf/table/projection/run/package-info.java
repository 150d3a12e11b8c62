/** The sorted runs of projections: their format, writer, merger and reader. See docs/internals/formats.md and journal/projection-runs.md. */
@NullMarked
package io.wharf.table.projection.run;

import org.jspecify.annotations.NullMarked;
