@NullMarked
package io.wharf.connectors;

import org.jspecify.annotations.NullMarked;
