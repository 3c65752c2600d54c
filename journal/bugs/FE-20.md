# FE-20: A frequently written key above 1 MiB limits the feed to one log entry a page

Status: fixed

An independent feed tester (a model) found it on real processes, with no fault. 0.4.0 has it too. A key with 40 siblings of 32 KB got 200 writes a second, and the consumer fell behind for all other keys.

**Cause.** A listing had the position of a key's first entry, and a page ended at the large key. Each entry therefore took a page of its own.

**Fix.** A repeated key advances the position of the listing's last change. A page's limit excludes its largest key, so small keys follow it.

**Tests.** `ChangeFeedTest.passesAllEntriesOfALargeKeyInOnePage` and `passesTheRepeatedEntriesOfTheLastKeyOfAPage` failed without the fix. The script is `hot_large_key_delays_feed.py`.

**Cost.** None: a page could already have 1 MiB and one more key.

## Several large keys

Two such keys with alternating writes fit no page together, and still took a page for each entry.

**Fix.** A listing moves each key of 32 KiB or more to its last entry, except the first such key. A page then passes the earlier entries of the keys for which it has no room, and the small keys between them.

**Tried.** On paper, moving every key, which would starve the one that is always written last. The first version made a listing wait until the last entries were durable, which the read of any key does anyway.

**Tests.** `passesTheAlternatingEntriesOfTwoLargeKeys` and `passesSmallKeysBetweenTheEntriesOfSeveralLargeKeys` failed without the fix. `skipsNoEntryOfALargeKeyWhoseNextWriteACrashUndoes` covers a crash. The script has the option `--two-keys`.

**Cost.** A large key can be delivered after smaller ones that were written later.
