/** Projections: sorted copies of some columns of a table, with stored totals. */
@NullMarked
package io.wharf.table.projection;

import org.jspecify.annotations.NullMarked;
