@NullMarked
package io.wharf.maintenance.compaction;

import org.jspecify.annotations.NullMarked;
