@NullMarked
package io.wharf.bench.mixed;

import org.jspecify.annotations.NullMarked;
