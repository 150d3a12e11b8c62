@NullMarked
package io.wharf.engine.incremental;

import org.jspecify.annotations.NullMarked;
