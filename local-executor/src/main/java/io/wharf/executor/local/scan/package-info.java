@NullMarked
package io.wharf.executor.local.scan;

import org.jspecify.annotations.NullMarked;
