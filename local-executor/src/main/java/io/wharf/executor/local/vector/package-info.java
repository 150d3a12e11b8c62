@NullMarked
package io.wharf.executor.local.vector;

import org.jspecify.annotations.NullMarked;
