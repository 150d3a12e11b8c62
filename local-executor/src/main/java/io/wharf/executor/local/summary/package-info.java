@NullMarked
package io.wharf.executor.local.summary;

import org.jspecify.annotations.NullMarked;
