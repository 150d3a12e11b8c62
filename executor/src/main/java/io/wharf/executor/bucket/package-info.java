@NullMarked
package io.wharf.executor.bucket;

import org.jspecify.annotations.NullMarked;
