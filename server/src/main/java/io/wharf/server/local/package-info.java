@NullMarked
package io.wharf.server.local;

import org.jspecify.annotations.NullMarked;
