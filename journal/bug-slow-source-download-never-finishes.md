# A slow download from a source never finished

Found by an independent tester, a model. Reproduction: `slow-source-download-never-finishes`.

**Symptom.** `bcr claim submit` failed after 90 s on a link that carried one response in 50 s. `bcr refute` shares the code.

**Cause.** The fix for lost responses took a download in progress for silence. Its repeats then shared the link.

**Fix.** A repeat starts only after 15 s without data. Each received byte postpones the timeout by 1 ms, to at most 90 s ahead.

**Test.** `TestSourceDownloadContinuesWhileItMakesProgress`.

**Cost.** A source that sustains 1 kB/s can hold a command until the limit of 16 MiB. The other sources are asked meanwhile.

**Failed attempts.** None.
