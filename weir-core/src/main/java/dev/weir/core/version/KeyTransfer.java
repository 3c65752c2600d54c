package dev.weir.core.version;

import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.List;

/**
 * The receiver's side of moving a key whose values are too large for one message. It ends when the
 * receiver holds or has replaced all of a state that the source had during the transfer, so it need
 * not overtake writers that keep replacing their values.
 *
 * <p>Invariant: a delta covers no held version that it leaves out, and only the last covers other
 * writers' replaced writes. A transfer that is interrupted therefore removes no value without its
 * successor.
 */
public final class KeyTransfer {
  private final Key key;

  /** Keeps what the receiver's store collects, which must not be requested again. */
  private KeyState known = KeyState.EMPTY;

  private KeyState goal = KeyState.EMPTY;
  private KeyState target = KeyState.EMPTY;
  private boolean isComplete;

  public KeyTransfer(Key key) {
    this.key = key;
  }

  /** Splits {@code loaded} into deltas of at most {@code maxValueBytes}, or of one value. */
  public static List<KeyState> splitState(Key key, KeyState loaded, long maxValueBytes) {
    var transfer = new KeyTransfer(key);
    List<KeyState> deltas = new ArrayList<>();
    while (!transfer.isComplete) {
      KeyState values = transfer.createRequest(KeyState.EMPTY).selectValues(loaded, maxValueBytes);
      deltas.add(
          transfer.acceptPart(StateParts.attachValues(loaded.toMetadata(), values::findVersion)));
    }
    return deltas;
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** {@code local} is the metadata of the receiver's current state. */
  public PartRequest createRequest(KeyState local) {
    known = known.merge(local);
    target = findMissingValue(goal);
    return new PartRequest(key, known, target);
  }

  /** Returns the delta to store for {@code part}, the answer to the last request. */
  public KeyState acceptPart(KeyState part) {
    KeyState source = part.toMetadata();
    KeyState delta =
        StateParts.isolateVersions(
            part, part.versions().stream().filter(version -> version.value() != null).toList());
    KeyState previous = known;
    known = previous.merge(delta.toMetadata());
    // The source no longer holds a target that is still missing.
    boolean isTargetMissing = !findMissingValue(target).isEmpty();
    if (goal.isEmpty() || isTargetMissing || findMissingValue(source).isEmpty()) {
      goal = source;
    }
    if (findMissingValue(goal).isEmpty()) {
      delta = delta.merge(StateParts.omitValues(goal));
      known = previous.merge(delta.toMetadata());
      // Its floors can drop the entry that had replaced a value for the receiver.
      isComplete = findMissingValue(goal).isEmpty();
    } else if (isTargetMissing && findMissingValue(goal).equals(target)) {
      throw new OperationException("the source did not send a value that it lists");
    }
    return delta;
  }

  /** Returns a state with the first missing version of {@code state}, or the empty state. */
  private KeyState findMissingValue(KeyState state) {
    return StateParts.isolateVersions(
        state,
        state.versions().stream()
            .filter(version -> StateParts.isMissing(state, version, known))
            .limit(1)
            .toList());
  }
}
