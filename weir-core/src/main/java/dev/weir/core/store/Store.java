package dev.weir.core.store;

/**
 * A node's durable key states, by partition. Data in a partition that the node does not own is a
 * hint; the store treats both alike.
 *
 * <p>Every read, scan and tree read reflects all applies that completed before it was called. It
 * may also reflect later ones that are not durable yet: {@link DataStore#sync} waits for those.
 *
 * <p>Thread ownership: the event loop. No method blocks. Callbacks and futures complete on the
 * loop, in a later task; futures fail only with {@link StoreException}.
 */
public interface Store extends DataStore, ReplicationStore, MaintenanceStore {}
