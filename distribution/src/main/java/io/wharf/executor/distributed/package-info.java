@NullMarked
package io.wharf.executor.distributed;

import org.jspecify.annotations.NullMarked;
