/** Measures CPU time, and attributes it to the session that has used it. */
@NullMarked
package io.wharf.common.cpu;

import org.jspecify.annotations.NullMarked;
