@NullMarked
package io.wharf.optimizer.rewrite;

import org.jspecify.annotations.NullMarked;
