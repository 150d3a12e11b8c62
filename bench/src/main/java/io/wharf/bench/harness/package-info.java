@NullMarked
package io.wharf.bench.harness;

import org.jspecify.annotations.NullMarked;
