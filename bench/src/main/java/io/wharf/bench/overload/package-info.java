@NullMarked
package io.wharf.bench.overload;

import org.jspecify.annotations.NullMarked;
