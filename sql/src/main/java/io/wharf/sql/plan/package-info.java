@NullMarked
package io.wharf.sql.plan;

import org.jspecify.annotations.NullMarked;
