/** The refresh of materialized views, as a sequence of ordinary plans. See journal/incremental-views.md. */
@NullMarked
package io.wharf.engine.views;

import org.jspecify.annotations.NullMarked;
