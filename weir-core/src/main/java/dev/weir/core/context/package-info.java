/** The clock, network, store and settings that the server or the simulator supplies to a node. */
package dev.weir.core.context;
