/**
 * The cluster monotonic clock, which timestamps writes, and the wall time and measured ages that
 * expire them.
 */
package dev.weir.core.clock;
