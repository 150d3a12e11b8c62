@NullMarked
package io.wharf.engine.transaction;

import org.jspecify.annotations.NullMarked;
