package dev.weir.client;

import dev.weir.protocol.ReadSource;
import java.util.List;

/**
 * The state of one key.
 *
 * @param context pass it to {@link WriteOptions#ofContext} to replace exactly these siblings
 * @param siblings the concurrent values, newest first; empty if the key is absent
 * @param source the replicas that the result came from
 */
public record ReadResult(String context, List<Sibling> siblings, ReadSource source) {}
