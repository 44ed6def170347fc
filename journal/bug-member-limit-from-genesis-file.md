# The limit of 2n - 1 members came from the genesis file

Found by a model's review of the membership code. It has no reproduction script.

**Symptom.** A replica whose genesis file listed more replicas than the first start added members beyond the limit.

**Cause.** `AddMember` counted the file's replicas.

**Fix.** The first change under rules version 4 stores the number of members before it, and the limit follows from that.

**Test.** `TestMemberLimitIgnoresEditedInitialMembers`.

**Cost.** Earlier releases stored no such number, so a registry whose members they changed counts from its size at the upgrade.
