@NullMarked
package io.wharf.executor.local.operator;

import org.jspecify.annotations.NullMarked;
