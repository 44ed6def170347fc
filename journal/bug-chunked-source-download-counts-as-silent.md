# A steady download from a source counted as silence

**Found by:** an independent tester, which was a model.

**Symptom:** At 192 to 320 kbit/s, `bcr claim submit` repeated a request whose response of 2.5 MB was still arriving, and the two shared the link.

**Cause:** A chunked body blocks until it has filled the caller's buffer, which doubles. One read thus lasted up to half the download.

**Fix:** Downloads from sources and replicas share one reader, which reads at most 16 KiB at a time.

**Tests:** `TestSteadyChunkedDownloadIsNotRepeated`.

**Reproductions:** `chunked-source-download-counts-as-silent`.

**Cost:** None.

**Failed attempts:** None.
