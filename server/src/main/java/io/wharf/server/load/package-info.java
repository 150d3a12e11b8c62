@NullMarked
package io.wharf.server.load;

import org.jspecify.annotations.NullMarked;
