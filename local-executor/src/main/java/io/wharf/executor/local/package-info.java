@NullMarked
package io.wharf.executor.local;

import org.jspecify.annotations.NullMarked;
