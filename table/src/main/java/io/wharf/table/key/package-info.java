@NullMarked
package io.wharf.table.key;

import org.jspecify.annotations.NullMarked;
