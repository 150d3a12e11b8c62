/** How the nodes of a group divide the merges of indexes and projections. */
@NullMarked
package io.wharf.table.merge;

import org.jspecify.annotations.NullMarked;
