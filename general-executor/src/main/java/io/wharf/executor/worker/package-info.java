@NullMarked
package io.wharf.executor.worker;

import org.jspecify.annotations.NullMarked;
