@NullMarked
package io.wharf.engine.settings;

import org.jspecify.annotations.NullMarked;
