# CK-9: A two-disk loss reproducer depends on a race

Status: fixed

**Found by.** The lead developer (a model), in a CI run on a busy host.

**How it showed.** `two_disk_loss_revives_replaced_values.py` was inconclusive in two of three starts: no `DATA_LOSS` was raised.

**Cause.** Once the first node's exclusion is complete, the second may catch up without it. If that ends before the two empty replicas compare their copies, no loss is reported, and none has occurred: every key had its value.
On an overloaded host, 0.4.0 did so in one of three runs, and this release in three of three. Whether the fixes changed that rate was not measured on an idle host.

**Fix.** The script pauses a third voter until `DATA_LOSS` appears, because a catch-up under an exclusion needs the metadata quorum. Its checks are unchanged.

**Tests.** Both variants then passed at their first start on the same host.

**Cost.** None for the product.
