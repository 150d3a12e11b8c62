@NullMarked
package io.wharf.sql.parser;

import org.jspecify.annotations.NullMarked;
