/** The key states, settings and resources that all parts of the engine share. */
package dev.weir.storage.state;
