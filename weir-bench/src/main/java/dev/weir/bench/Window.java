package dev.weir.bench;

/** The requests of one period. The watched tallies cover the watched node's keys only. */
record Window(Tally writes, Tally reads, Tally watchedWrites, Tally watchedReads) {
  static Window createEmpty() {
    return new Window(new Tally(), new Tally(), new Tally(), new Tally());
  }

  void add(Window other) {
    writes.add(other.writes);
    reads.add(other.reads);
    watchedWrites.add(other.watchedWrites);
    watchedReads.add(other.watchedReads);
  }
}
