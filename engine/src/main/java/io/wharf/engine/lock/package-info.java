@NullMarked
package io.wharf.engine.lock;

import org.jspecify.annotations.NullMarked;
