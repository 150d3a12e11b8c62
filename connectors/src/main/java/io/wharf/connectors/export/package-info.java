@NullMarked
package io.wharf.connectors.export;

import org.jspecify.annotations.NullMarked;
