@NullMarked
package io.wharf.engine.session;

import org.jspecify.annotations.NullMarked;
