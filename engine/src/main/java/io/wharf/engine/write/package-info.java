@NullMarked
package io.wharf.engine.write;

import org.jspecify.annotations.NullMarked;
