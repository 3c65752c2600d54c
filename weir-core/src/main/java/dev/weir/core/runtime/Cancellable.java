package dev.weir.core.runtime;

/** A scheduled task. Cancelling one that has already run has no effect. */
@FunctionalInterface
public interface Cancellable {
  void cancel();
}
