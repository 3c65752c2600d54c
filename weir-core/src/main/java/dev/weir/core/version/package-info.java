/** The state of one key, the join that merges two states, and causal contexts. */
package dev.weir.core.version;
