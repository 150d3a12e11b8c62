@NullMarked
package io.wharf.pgwire;

import org.jspecify.annotations.NullMarked;
