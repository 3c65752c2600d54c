package dev.weir.indexer.index;

/**
 * A key of the index at one moment.
 *
 * @param fields as {@link FieldValues} encodes them
 */
public record Match(
    byte[] key, double longitude, double latitude, byte[] fields, long timestampMs) {}
