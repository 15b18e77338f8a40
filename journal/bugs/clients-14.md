# clients-14: a repair script deleted the whole index, or aborted at a stray document

- IDs: clients-14, clients-23
- Status: fixed
- Test: RepairScriptTest.deletesOnlyDocumentsThatSourceLacks, FindingCommandsTest.exportsStoredIdOfRowWithoutKey

Found by a model-run test of 73584b5f. The ID `..` became `DELETE /INDEX/`; an ID that did not fit `key_template` was exported as an invented key.

**Cause.** IDs went into a URL's path, and the export split the placeholder of a row without a key like any key.

**Fix.** The scripts delete through `_bulk`, and only what the source lacks now, whatever the exported `kind` (the scripts' part of clients-10). The export has `stored_id`.

**Cost.** One new member in the export.
