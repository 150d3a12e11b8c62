/** The queues in which work waits for a node's resources, and the rule by which they refuse it. */
@NullMarked
package io.wharf.common.admission;

import org.jspecify.annotations.NullMarked;
