@NullMarked
package io.wharf.engine.history;

import org.jspecify.annotations.NullMarked;
