@NullMarked
package io.wharf.engine;

import org.jspecify.annotations.NullMarked;
