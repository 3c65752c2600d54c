/** Peer identities, message types and remote procedure calls. */
package dev.weir.core.net;
