@NullMarked
package io.wharf.executor.local.cache;

import org.jspecify.annotations.NullMarked;
