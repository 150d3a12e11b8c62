@NullMarked
package io.wharf.server.cli;

import org.jspecify.annotations.NullMarked;
