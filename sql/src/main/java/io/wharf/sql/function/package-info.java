@NullMarked
package io.wharf.sql.function;

import org.jspecify.annotations.NullMarked;
