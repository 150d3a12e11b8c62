@NullMarked
package io.wharf.sql.system;

import org.jspecify.annotations.NullMarked;
