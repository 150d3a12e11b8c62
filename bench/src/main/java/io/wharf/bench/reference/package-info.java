/** The reference load: a history of billions of rows, its writers and dashboards, and the exact check of every answer. */
@NullMarked
package io.wharf.bench.reference;

import org.jspecify.annotations.NullMarked;
