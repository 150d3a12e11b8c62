@NullMarked
package io.wharf.executor.local.runtime;

import org.jspecify.annotations.NullMarked;
