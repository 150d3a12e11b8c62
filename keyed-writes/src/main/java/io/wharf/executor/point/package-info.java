/** Point writes: statements that list their rows or keys. See journal/point-writes.md. */
@NullMarked
package io.wharf.executor.point;

import org.jspecify.annotations.NullMarked;
