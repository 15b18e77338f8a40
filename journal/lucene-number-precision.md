# The precision of Lucene's numbers

A `FloatPoint` of 19.99 under the type `double` was `corrupt`, and an index does not record whether its bits are an
integer, a float or a double.

| Option | Result |
|---|---|
| Hash a float as its shortest decimal | Not built: 19.99 would match, but a source value with more digits, such as 19.990000000000002, would not |
| Round both sides, under the type `float`, and refuse `double` | Chosen |

Doc values have no width. A double whose bits fit an int is subnormal or NaN, so a segment with only such values is
taken for one of 32-bit values.
