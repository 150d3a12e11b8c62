@NullMarked
package io.wharf.duckdb;

import org.jspecify.annotations.NullMarked;
