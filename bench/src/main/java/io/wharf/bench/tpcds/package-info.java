@NullMarked
package io.wharf.bench.tpcds;

import org.jspecify.annotations.NullMarked;
