# L20: In OpenSearch, a term that a document lacks under a right `_source` can take hours to be found, and one in excess is never found

- IDs: L20
- Severity: A
- Status: open, partly fixed
- Test: TermCheckTest.reachesEveryDocumentAcrossScrubsAndRestarts; expected to fail: TermCheckTest.findsTermInExcess

Listed by a model-run review of 04327ffc.

- **Trigger:** OpenSearch or Elasticsearch has wrong terms under a right `_source`
- **What happens:** Only 50 documents per scrub are sampled, unless analyzers changed; excess terms and positions never. A search is empty under `CAUGHT_UP`
- **Promise:** P1
- **Evidence:** `docs/connectors/opensearch.md`

**Fix.** Beside the sample, each scrub checks the next 64th of each replica (`TermRotation`), on the scrub's thread. One defect starts the full check. The cursor is in the checkpoint, as optional fields, and the verdict's
`unchecked_detail` says when the last pass ended. All replicas of a reader share 2 MiB for each scrub, since a check [costs eight reads](../opensearch-terms.md) and a scrub under `data_path` reads no document.

**Cost.** A step of 8 KiB, about 680 documents of one word, took 48 to 366 ms, with a median of 60, in one run. A step of 2 MiB was not measured.

**What remains.** A pass takes 43 minutes with the defaults up to 128 MiB, and proportionally longer above. Without a checkpoint, as above 3M documents, a restart begins it again. Terms in excess and positions are not compared:
no request lists the postings of one document, and `_termvectors` analyzes `_source` again unless the mapping stores the vectors.
