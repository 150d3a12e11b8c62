@NullMarked
package io.wharf.server.console;

import org.jspecify.annotations.NullMarked;
