/** What reads, loads and builds cost, and when repeated reads have paid for a load or build. See journal/cost-model.md. */
@NullMarked
package io.wharf.common.cost;

import org.jspecify.annotations.NullMarked;
