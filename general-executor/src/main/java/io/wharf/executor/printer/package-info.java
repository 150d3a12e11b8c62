@NullMarked
package io.wharf.executor.printer;

import org.jspecify.annotations.NullMarked;
