@NullMarked
package io.wharf.engine.api;

import org.jspecify.annotations.NullMarked;
