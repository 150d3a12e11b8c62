@NullMarked
package io.wharf.server;

import org.jspecify.annotations.NullMarked;
