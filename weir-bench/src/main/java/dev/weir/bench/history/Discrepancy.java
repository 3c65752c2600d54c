package dev.weir.bench.history;

/** A difference between one read's result and what the history allows. */
public record Discrepancy(Type type, long writeIndex) {
  public enum Type {
    INVALID("returned a value, writer or sequence that was not written to this key"),
    MISSING("has neither sequence %d nor a successor"),
    OBSOLETE("returned sequence %d, which was replaced, deleted or expired");

    private final String template;

    Type(String template) {
      this.template = template;
    }
  }

  public static final Discrepancy INVALID = new Discrepancy(Type.INVALID, -1);

  public String describe() {
    return type.template.formatted(writeIndex);
  }
}
