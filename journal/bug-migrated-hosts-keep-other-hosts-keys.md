# Migrated hosts kept the keys of other hosts

**Found by:** an independent tester, which was a model.

**Symptom:** After the move to the five-host layout, five watchers used three keys, and one host's failure ended `CLEAN`.

**Cause:** The steps relied on the installation to overwrite the old keys, but an installation keeps them.

**Fix:** The steps have a command that moves the old keys away.

**Tests:** None in the suites, because only the manual changed. The reproduction was adapted to run the manual's command.

**Reproductions:** `migrated-hosts-keep-other-hosts-keys`.

**Cost:** One more command on each host.

**Rejected:** Replacing a key that is another host's initial key. An operator may have moved it there on purpose, to a host that replaces its owner.
