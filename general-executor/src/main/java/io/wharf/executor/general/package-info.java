@NullMarked
package io.wharf.executor.general;

import org.jspecify.annotations.NullMarked;
