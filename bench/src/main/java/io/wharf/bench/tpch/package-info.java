@NullMarked
package io.wharf.bench.tpch;

import org.jspecify.annotations.NullMarked;
