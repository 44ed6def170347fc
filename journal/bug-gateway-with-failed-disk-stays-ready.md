# A gateway that could not store headers stayed ready

**Found by:** an independent tester, which was a model.

**Symptom:** Its `/readyz` was 200 although it had lacked the new headers for 35 s.

**Cause:** It checked its table only until that was first complete.

**Fix:** It is unready while the table lacks headers and has not grown for 10 s.

**Tests:** `TestGatewayIsUnreadyWhileItsHeaderTableIsStalled`.

**Reproductions:** `gateway-with-failed-disk-stays-ready`.

**Cost:** Such a gateway refuses claims, which clients then send elsewhere.

**Failed attempts:** None.
