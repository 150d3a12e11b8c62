@NullMarked
package io.wharf.bench.shipments;

import org.jspecify.annotations.NullMarked;
