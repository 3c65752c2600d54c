package dev.weir.core.cluster.transfer;

/**
 * An unfinished transfer, for operators.
 *
 * @param state {@code copying} or {@code fenced}
 * @param idleMs the time since it last made progress or waited for a scheduler
 * @param copiedKeyCount the keys that the target has compared, and fetched where it lacked them
 * @param hung whether the injected fault holds it
 */
public record TransferStatus(
    long id,
    int partition,
    String source,
    String target,
    String state,
    long idleMs,
    long copiedKeyCount,
    boolean forced,
    boolean hung) {}
