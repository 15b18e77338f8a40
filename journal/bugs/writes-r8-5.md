# writes-r8-5: an intact `money` value in a subscriber's `text` column is `corrupt`

- IDs: writes-r8-5
- Severity: B
- Status: fixed
- Test: `RowFormTest.parsesMoneyThatIsStoredAsText`
- Cases: `money-as-text`

Found by a model-run test of a2357e25; 04327ffc has it too.

- **Trigger:** The source's column is `money`, and the copy's `text`, which holds the replicated `$1,234.50`.
- **What happens:** Each row with a value is `corrupt`.
- **Promise:** P2, and `docs/connectors/postgresql.md`: a copy may store a number as text, and is `UNKNOWN` if a type cannot be compared.
- **Control:** With `money` on both sides, no finding opens.
- **Cause (a guess from reading):** The source's document has the number, and the copy's conversion does not parse the currency's text.

**Fix.** `MoneyText` takes the digits and the sign of an amount with two decimals, in any locale, and also within an array. A currency without cents is still `corrupt` in a text column.
