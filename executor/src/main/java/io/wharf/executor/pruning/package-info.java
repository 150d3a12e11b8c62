@NullMarked
package io.wharf.executor.pruning;

import org.jspecify.annotations.NullMarked;
