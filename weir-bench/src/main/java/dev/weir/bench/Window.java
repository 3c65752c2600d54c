package dev.weir.bench;

/** The requests of one period. The watched tallies cover the watched node's keys only. */
record Window(
    RequestStats writes,
    RequestStats reads,
    RequestStats watchedWrites,
    RequestStats watchedReads) {
  static Window createEmpty() {
    return new Window(
        new RequestStats(), new RequestStats(), new RequestStats(), new RequestStats());
  }

  void add(Window other) {
    writes.add(other.writes);
    reads.add(other.reads);
    watchedWrites.add(other.watchedWrites);
    watchedReads.add(other.watchedReads);
  }
}
