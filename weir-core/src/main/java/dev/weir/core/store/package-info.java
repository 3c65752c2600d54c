/**
 * The interface of the storage engine, and the rules that every implementation applies to a write.
 */
package dev.weir.core.store;
