@NullMarked
package io.wharf.data.format;

import org.jspecify.annotations.NullMarked;
