@NullMarked
package io.wharf.common.memory;

import org.jspecify.annotations.NullMarked;
