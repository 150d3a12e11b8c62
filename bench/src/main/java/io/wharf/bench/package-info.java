@NullMarked
package io.wharf.bench;

import org.jspecify.annotations.NullMarked;
