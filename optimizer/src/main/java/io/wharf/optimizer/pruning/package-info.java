@NullMarked
package io.wharf.optimizer.pruning;

import org.jspecify.annotations.NullMarked;
