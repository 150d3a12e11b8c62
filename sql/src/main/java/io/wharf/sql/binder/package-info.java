@NullMarked
package io.wharf.sql.binder;

import org.jspecify.annotations.NullMarked;
