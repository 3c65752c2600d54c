/** The event loop interface, settings and helpers for futures. */
package dev.weir.core.runtime;
