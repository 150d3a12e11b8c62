@NullMarked
package io.wharf.pgwire.copy;

import org.jspecify.annotations.NullMarked;
