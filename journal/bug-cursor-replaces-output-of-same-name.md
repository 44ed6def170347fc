# A follower's cursor file replaced its output

Found by an independent tester, a model. Reproduction: `cursor-replaces-output-of-same-name`.

**Symptom.** With one path for `--cursor` and `--output`, `bcr verdict --follow` kept running and lost every row.

**Cause.** Each save renamed the cursor file over the open output.

**Fix.** The command refuses if the opened output is the file at the cursor's path, also through a link.

**Test.** `TestFollowerRefusesACursorThatIsItsOutput` fails without the fix.

**Cost.** The refused command can leave an empty file.
