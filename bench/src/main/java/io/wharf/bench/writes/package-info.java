@NullMarked
package io.wharf.bench.writes;

import org.jspecify.annotations.NullMarked;
