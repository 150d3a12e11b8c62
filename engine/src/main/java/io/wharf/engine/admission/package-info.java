@NullMarked
package io.wharf.engine.admission;

import org.jspecify.annotations.NullMarked;
