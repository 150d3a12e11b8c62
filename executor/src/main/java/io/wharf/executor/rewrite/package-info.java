@NullMarked
package io.wharf.executor.rewrite;

import org.jspecify.annotations.NullMarked;
