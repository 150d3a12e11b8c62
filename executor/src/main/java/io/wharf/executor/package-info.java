@NullMarked
package io.wharf.executor;

import org.jspecify.annotations.NullMarked;
