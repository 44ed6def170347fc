# A restore onto the same hosts mixed old and restored files

**Found by:** an independent tester, which was a model.

**Symptom:** Every replica was ready, but most bodies were unreadable on all of them.

**Cause:** The copy replaced a body segment and left the old index, which had the newer manifest. Nothing bound the files to each other.

**Fix:** `bcr restore` lists its files and their sizes in `data/RESTORED`. The first start refuses any difference, and otherwise deletes the list.

**Tests:** `TestRestoredReplicaServesOnlyTheRestoredData`.

**Reproductions:** `restore-onto-same-hosts-mixes-old-data`.

**Cost:** One directory listing at the first start (not measured).

**Failed attempts:** None.
