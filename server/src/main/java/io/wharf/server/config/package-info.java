@NullMarked
package io.wharf.server.config;

import org.jspecify.annotations.NullMarked;
