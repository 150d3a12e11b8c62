@NullMarked
package io.wharf.table.parquet;

import org.jspecify.annotations.NullMarked;
