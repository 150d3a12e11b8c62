/** Decides when and where the materialized views with a target lag are refreshed. See journal/incremental-views.md. */
@NullMarked
package io.wharf.engine.refresh;

import org.jspecify.annotations.NullMarked;
