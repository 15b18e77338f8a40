# review-1: the fix of clients-7 restored decimals by value

- IDs: review-1, review-2
- Status: fixed
- Test: ValueEqualityTest.restoresOnlyDecimalThatExpressionSelects

Found by a model-run review of an unreleased fix. `double(doc.amount)` was undone, so intact rows differed; an unselected sibling that was equal as a double made the record undecodable.

**Cause.** A value does not tell where it came from.

**Fix.** The boxed double's identity does. An expression that calls `double()` restores nothing. Replacing CEL's `double(double)` overload was tried first: the planner then finds no overload for a `dyn` argument.

**Cost.** None.
