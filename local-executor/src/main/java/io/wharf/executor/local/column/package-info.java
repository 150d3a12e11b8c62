@NullMarked
package io.wharf.executor.local.column;

import org.jspecify.annotations.NullMarked;
