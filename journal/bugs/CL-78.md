# CL-78: `weir changes` advises a cursor that `--cursor-file` overrides

Status: fixed

**Found by.** The independent clients tester (a model), by reading.

**How it showed.** At a key that is too large to read, the command said "to skip it, use the cursor". With that `--cursor` and the same `--cursor-file`, it stopped at the same key.

**Cause.** An existing file replaces `--cursor`, and the command printed the node's error unchanged.

**Fix.** The error says that the cursor belongs in that file. The precedence stays, since a supervisor repeats `--cursor START` at every restart.

**Tests.** `ChangesCommandTest.advisesTheCursorFileAtAKeyThatIsTooLarge` checks the new text, and fails without the fix. On real nodes, the old build gave the old advice, and following the new one passed the key.

**Cost.** None.
