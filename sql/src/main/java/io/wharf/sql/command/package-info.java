@NullMarked
package io.wharf.sql.command;

import org.jspecify.annotations.NullMarked;
