/** Divides a plan into stages that exchanges connect. */
@NullMarked
package io.wharf.executor.fragment;

import org.jspecify.annotations.NullMarked;
