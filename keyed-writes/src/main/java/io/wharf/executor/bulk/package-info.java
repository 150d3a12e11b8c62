@NullMarked
package io.wharf.executor.bulk;

import org.jspecify.annotations.NullMarked;
