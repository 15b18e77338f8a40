# clients-7: an expression reduces a decimal to a double

- IDs: clients-7
- Status: fixed
- Test: ValueEqualityTest.keepsDigitsOfDecimalThatExpressionSelects

Found by a model-run test of 73584b5f. The intact row was `MISSING`, and the wrong one `CAUGHT_UP`.

**Cause.** CEL has no decimal type.

**Fix.** A double in the result that is an input is replaced by that input's decimal (see also review-1). Arithmetic and comparisons remain those of CEL, on doubles.

**Cost.** Projections with such a declaration get a new fingerprint, and are built again. On a trimmed log their older keys become undecidable.
