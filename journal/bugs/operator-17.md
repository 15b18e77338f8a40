# operator-17: a YAML error shows a password

- IDs: operator-17
- Status: fixed
- Test: ConnectorOptionsTest.omitsAPasswordFromASyntaxError

Found by a model-run test of 73584b5f. It was in the log and in `catchup nodes`.

**Cause.** The parser's message quotes an alias or a tag, and a comma in a flow mapping makes a key of the rest.

**Fix.** Those tokens are cut from the message, and a split value has its own error.

**Cost.** The error for an undefined alias has its line, but not its name.
