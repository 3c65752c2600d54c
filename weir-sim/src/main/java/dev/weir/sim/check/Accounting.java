package dev.weir.sim.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Explains the absent values of one observation. Any attempt may be the replacer, acknowledged or
 * not, but it must be accounted for itself, so no cycle of replacements explains a loss.
 */
final class Accounting {
  private final List<WriteAttempt> attempts;
  private final ReplacementRule replacements;
  private final Set<String> values;
  private final Predicate<WriteAttempt> mayHaveExpired;
  private final Set<WriteAttempt> accountedAttempts = new HashSet<>();
  private final Set<WriteAttempt> unaccountedAttempts = new HashSet<>();

  Accounting(
      List<WriteAttempt> attempts,
      ReplacementRule replacements,
      Set<String> values,
      Predicate<WriteAttempt> mayHaveExpired) {
    this.attempts = attempts;
    this.replacements = replacements;
    this.values = values;
    this.mayHaveExpired = mayHaveExpired;
  }

  boolean isAccountedFor(WriteAttempt attempt) {
    Set<WriteAttempt> visited = new HashSet<>();
    boolean isAccountedFor = isAccountedFor(attempt, visited);
    if (!isAccountedFor) {
      unaccountedAttempts.addAll(visited);
    }
    return isAccountedFor;
  }

  private boolean isAccountedFor(WriteAttempt attempt, Set<WriteAttempt> visited) {
    if (attempt.write.isDelete()
        || values.contains(attempt.write.name())
        || accountedAttempts.contains(attempt)
        || mayHaveExpired.test(attempt)) {
      return true;
    }
    if (!unaccountedAttempts.contains(attempt) && visited.add(attempt)) {
      for (int i = attempts.size() - 1; i >= 0; i--) {
        WriteAttempt replacer = attempts.get(i);
        if (replacements.mayReplace(replacer, attempt) && isAccountedFor(replacer, visited)) {
          accountedAttempts.add(attempt);
          return true;
        }
      }
    }
    return false;
  }
}
