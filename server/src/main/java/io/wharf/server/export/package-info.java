@NullMarked
package io.wharf.server.export;

import org.jspecify.annotations.NullMarked;
