@NullMarked
package io.wharf.table.reference;

import org.jspecify.annotations.NullMarked;
