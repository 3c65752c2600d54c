/**
 * The protocol of one node, as single-threaded state machines with an injected clock, network and
 * store. {@link dev.weir.core.Node} wires them. From the top layer to the bottom: {@code admin},
 * {@code request}, {@code cluster}, {@code replication}, and the packages of shared data types.
 */
package dev.weir.core;
