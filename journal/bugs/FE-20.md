# FE-20: A frequently written key above 1 MiB limits the feed to one log entry a page

Status: fixed for one such key

An independent feed tester (a model) found it on real processes, with no fault. 0.4.0 has it too. A key with 40 siblings of 32 KB got 200 writes a second, and the consumer fell behind for all other keys.

**Cause.** A listing had the position of a key's first entry, and a page ended at the large key. Each entry therefore took a page of its own.

**Fix.** A repeated key advances the position of the listing's last change. A page's limit excludes its largest key, so small keys follow it.

**Tests.** `ChangeFeedTest.passesAllEntriesOfALargeKeyInOnePage` and `passesTheRepeatedEntriesOfTheLastKeyOfAPage` failed without the fix. The script is `hot_large_key_delays_feed.py`.

**Cost.** None: a page could already have 1 MiB and one more key. Two such keys with alternating writes fit no page together, and still take a page for each entry. `passesTheAlternatingEntriesOfTwoLargeKeys` is expected to fail.
