@NullMarked
package io.wharf.engine.access;

import org.jspecify.annotations.NullMarked;
