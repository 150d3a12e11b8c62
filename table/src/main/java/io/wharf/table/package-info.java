@NullMarked
package io.wharf.table;

import org.jspecify.annotations.NullMarked;
