# A backup brought back a removed label

**After an older backup was restored, the next one replaced a newer state that differed only in lacking a label, and held nothing.
A restore of the newer backup over the older one kept the older labels, and the next backup dropped the newer. A node now records where its labels come from.**

**Found by** a model that tried to break the fix for newer labels.

**Cause.** Which labels came first was guessed from the labels: a state passed for later if it had at least the earlier one's. A restore compared no labels at all.

**What failed.** Requiring equal labels holds a cluster that merely gained one. A count of changes would not do either, since a fleet that went back can count past the saved number.

**Fix.** `Node.labels_descend_from` is a hash of the labels that this life began with, and of their own descent. A restore sets it, and so does the first change of a cluster that was not restored.
Outside an unbroken series, a backup replaces a state only if the labels are equal or descend from its own. A restore counts a cluster as present on the same terms, and otherwise refuses the fleet, as it does for any other state under that id.

**Cost.** Ten bytes in a node that was restored or relabelled, and nothing in a fork. A cluster that was relabelled both before and after its fleet went back can be held needlessly.

**Test.** `test_backup_keeping.py: newer_labels_are_held`, `test_backup_corners.py: newer_labels_outlast`.
