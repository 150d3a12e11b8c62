@NullMarked
package io.wharf.table.encoding;

import org.jspecify.annotations.NullMarked;
