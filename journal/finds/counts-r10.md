# Joined counts, reused keys and copies without a watermark

A model-run test of 3d0958bf, on separate processes with PostgreSQL. It found [counts-r10-1](../bugs/counts-r10-1.md), [-2](../bugs/counts-r10-2.md), [-3](../bugs/counts-r10-3.md),
[-4](../bugs/counts-r10-4.md), [-5](../bugs/counts-r10-5.md) and [-6](../bugs/counts-r10-6.md).

## Single runs that passed

- Five intact tables under random updates of keys had no finding in two runs, with a subscription's watermark, a `query` and none. They had equal content, deferrable keys, several moves in a transaction, or no key.
  One run stopped the subscriber and crashed the copy agent.
- In that run, a lost row kept its note under both stored watermarks if its content was distinct and each transaction moved one row, also with a deferrable key. A table without a key kept it in all three views.
- All those findings closed after a repair under load, except that of a table without a key under a `query` watermark, which closed at rest.
- An upgrade from 04327ffc kept findings and notes in three joined views under load, and in views with an inferred watermark or none. Damage from just before and during the upgrade was named.
- Without a watermark, further damage beside open findings was named after a new snapshot of the source. The stopped copy got no false finding.
- An inferred watermark found three skips among 50,000 entries that were applied while the copy agent was down, and took none of the 30,000 pending entries for a skip.
- A foreign element of an array was a finding after `gap_timeout`, while another element moved three times a second. That finding closed after the repair.

## Leads

- A row that is lost while keys are already being reused had no finding after 60 s, with a `gap_timeout` of 10 s, in a view without a watermark. That view was mostly `unverified`, and at times `CAUGHT_UP`.
  Under a `query` watermark and `max_applied`, rows with equal content stayed `unverified` too. One run.
- Under a `query` watermark that stood still, two shifts of 60,000 deferrable keys gave an intact copy `history_unavailable` instead of `LAGGING`, unless all rows had equal content. Two runs, without a control.
- Not run: a history that `history_max_size` has cut (L30), a full gap table (K36), the age of a busy joined gap through a restart (join-age-1), equal rows at a new snapshot (rows-r10-1, rows-r10-2),
  corrupt rows under updates of keys (record-r10-9), and any source but PostgreSQL.
