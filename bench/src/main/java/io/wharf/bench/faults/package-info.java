@NullMarked
package io.wharf.bench.faults;

import org.jspecify.annotations.NullMarked;
