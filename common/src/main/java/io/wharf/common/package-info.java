@NullMarked
package io.wharf.common;

import org.jspecify.annotations.NullMarked;
