@NullMarked
package io.wharf.sql.ast;

import org.jspecify.annotations.NullMarked;
