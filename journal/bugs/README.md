# Bugs

`scripts/update-bug-index.py` writes this table from the entries here, `without-case.txt` and `testing/fault-cases/*/FINDS.md`.

| ID | Severity | Status | Test |
|---|---|---|---|
| [clients-1](clients-1.md) | D | fixed | ArchitectureTest.startsNoVirtualThread |
| clients-2 | A | open, no fix tried |  |
| [clients-3](clients-3.md) | A | fixed | ExplainTest.neverCallsTruncatedAnswerCaughtUp |
| clients-4 | D | open, no fix tried |  |
| [clients-5](clients-5.md) | D | fixed | ResponseBudgetTest.refusesOnlyLargeResponsesUntilStalledClientDisconnects |
| [clients-6](clients-6.md) | B | fixed | ValueEqualityTest.roundsTieAsDeclared |
| [clients-7](clients-7.md) | A | fixed | ValueEqualityTest.keepsDigitsOfDecimalThatExpressionSelects |
| [clients-8](clients-8.md) | A | fixed | ValueEqualityTest.comparesEverySpellingOfDottedName |
| clients-9 | A | open, no fix tried |  |
| clients-10 | C | open, no fix tried |  |
| clients-11 | E | open, no fix tried |  |
| clients-12 | E | open, no fix tried |  |
| clients-13 | E | open, no fix tried |  |
| clients-14 | D | open, no fix tried |  |
| [clients-15](clients-15.md) | C | fixed | ShardedSourceTest.normalizesKeyWithTypeOfEachShard |
| [clients-16](clients-16.md) | B | fixed | ValueEqualityTest.ignoresNestedPathInColumnWithInitialValue |
| [clients-17](clients-17.md) | E | fixed | FindingCommandsTest.rechecksWithScrubAndClosesOnlyAfterRepair |
| clients-18 | E | open, no fix tried |  |
| clients-19 | E | open, no fix tried |  |
| clients-20 | E | open, no fix tried |  |
| clients-21 | C | open, no fix tried |  |
| clients-22 | E | open, no fix tried |  |
| clients-23 | E | open, no fix tried |  |
| core-1 | A | open, no fix tried |  |
| core-2 | A | open, no fix tried |  |
| core-3 | A | open, no fix tried |  |
| core-4 | A | open, no fix tried |  |
| core-5 | B | open, no fix tried |  |
| core-6 | B | open, no fix tried |  |
| core-7 | B | open, no fix tried |  |
| core-8 | D | open, no fix tried |  |
| core-9 | D | open, no fix tried |  |
| core-10 | D | open, no fix tried |  |
| core-11 | D | open, no fix tried |  |
| core-12 | D | open, no fix tried |  |
| core-13 | C | open, no fix tried |  |
| core-14 | C | open, no fix tried |  |
| core-15 | C | open, no fix tried |  |
| core-16 | E | open, no fix tried |  |
| core-17 | E | open, no fix tried |  |
| core-18 | A | open, no fix tried |  |
| core-19 | B | open, no fix tried |  |
| core-20 | C | open, no fix tried |  |
| [core-21](core-21.md) | D | fixed | ContinuousShardTest.backfillsEachProjectionOfSharedId |
| core-22 | D | open, no fix tried |  |
| core-23 | E | open, no fix tried |  |
| core-24 | E | open, no fix tried |  |
| kafka-1 | A | open, no fix tried |  |
| kafka-2 | A | open, no fix tried |  |
| kafka-3 | B | open, no fix tried |  |
| kafka-4 | A | open, no fix tried |  |
| kafka-5 | B | open, no fix tried |  |
| kafka-6 | C | open, no fix tried |  |
| kafka-7 | A | open, no fix tried |  |
| kafka-8 | B | open, no fix tried |  |
| kafka-9 | A | open, no fix tried |  |
| kafka-10 | D | open, no fix tried |  |
| kafka-11 | B | open, no fix tried |  |
| kafka-12 | D | open, no fix tried |  |
| kafka-13 | D | open, no fix tried |  |
| kafka-14 | C | open, no fix tried |  |
| kafka-15 | D | open, no fix tried |  |
| kafka-16 | B | open, no fix tried |  |
| kafka-17 | E | open, no fix tried |  |
| kafka-18 | B | open, no fix tried |  |
| kafka-19 | D | open, no fix tried |  |
| kafka-20 | A | open, no fix tried |  |
| kafka-21 | E | open, no fix tried |  |
| [kafka-22](kafka-22.md) | D | fixed | RecordFormatTest.makesRecordWithExcessivePaddingUndecodable |
| kafka-23 | C | open, no fix tried |  |
| network-1 | A | open, no fix tried |  |
| network-2 | A | open, no fix tried |  |
| network-3 | A | open, no fix tried |  |
| network-4 | C | open, no fix tried |  |
| network-5 | E | open, no fix tried |  |
| operator-1 | A | open, no fix tried |  |
| operator-2 | A | open, no fix tried |  |
| operator-3 | A | open, no fix tried |  |
| operator-4 | A | open, no fix tried |  |
| operator-5 | A | open, no fix tried |  |
| operator-6 | A | open, no fix tried |  |
| operator-7 | D | open, no fix tried |  |
| operator-8 | D | open, no fix tried |  |
| operator-9 | D | open, no fix tried |  |
| operator-10 | D | open, no fix tried |  |
| operator-11 | A | open, no fix tried |  |
| operator-12 | A | open, no fix tried |  |
| operator-13 | C | open, no fix tried |  |
| operator-14 | D | open, no fix tried |  |
| operator-15 | E | open, no fix tried |  |
| operator-16 | E | open, no fix tried |  |
| operator-17 | D | open, no fix tried |  |
| operator-18 | E | open, no fix tried |  |
| operator-19 | D | open, no fix tried |  |
| operator-20 | D | open, no fix tried |  |
| operator-21 | E | open, no fix tried |  |
| postgresql-1 | A | open, no fix tried |  |
| postgresql-2 | A | open, no fix tried |  |
| postgresql-3 | A | open, no fix tried |  |
| postgresql-4 | D | open, no fix tried |  |
| postgresql-5 | B | open, no fix tried |  |
| postgresql-6 | B | open, no fix tried |  |
| postgresql-7 | B | open, no fix tried |  |
| postgresql-8 | D | open, no fix tried |  |
| postgresql-9 | D | open, no fix tried |  |
| postgresql-10 | D | open, no fix tried |  |
| postgresql-11 | E | open, no fix tried |  |
| postgresql-12 | E | open, no fix tried |  |
| postgresql-13 | E | open, no fix tried |  |
| postgresql-14 | E | open, no fix tried |  |
| postgresql-15 | E | open, no fix tried |  |
| postgresql-16 | E | open, no fix tried |  |
| postgresql-17 | E | open, no fix tried |  |
| postgresql-18 | D | open, no fix tried |  |
| postgresql-19 | B | open, no fix tried |  |
| postgresql-20 | B | open, no fix tried |  |
| postgresql-21 | A | open, no fix tried |  |
| postgresql-22 | E | open, no fix tried |  |
| postgresql-23 | B | open, no fix tried |  |
| [postgresql-24](clients-15.md) | C | fixed | ShardedSourceTest.normalizesKeyWithTypeOfEachShard |
| postgresql-25 | A | open, no fix tried |  |
| postgresql-26 | D | open, no fix tried |  |
| postgresql-27 | D | open, no fix tried |  |
| [record-12](record-12.md) | D | fixed | HeadClientTest.keepsNewClientAfterLateTimeoutOfClosedClient |
| record-2 | A | open, no fix tried |  |
| record-3 | A | open, no fix tried |  |
| record-1 | A | open, no fix tried |  |
| [record-14](record-14.md) | A | fixed | ExplainTest.reportsPendingWriteThatOnlyTheAuditingAgentHasRead |
| [record-13](record-13.md) | A | fixed | UnclaimedCopyTest.neverCallsKeyCorrectAfterItsSkippedDeleteLeftTheHistory |
| record-5 | A | open, no fix tried |  |
| record-4 | C | open, no fix tried |  |
| record-9 | B | open, no fix tried |  |
| record-7 | C | open, no fix tried |  |
| record-11 | C | open, no fix tried |  |
| record-10 | C | open, no fix tried |  |
| record-8 | E | open, no fix tried |  |
| record-6 | E | open, no fix tried |  |
| stores-1 | A | open, no fix tried |  |
| stores-2 | A | open, no fix tried |  |
| stores-3 | B | open, no fix tried |  |
| stores-4 | A | open, no fix tried |  |
| stores-5 | C | open, no fix tried |  |
| stores-6 | C | open, no fix tried |  |
| stores-7 | A | open, no fix tried |  |
| stores-8 | A | open, no fix tried |  |
| stores-9 | C | open, no fix tried |  |
| stores-10 | A | open, no fix tried |  |
| stores-11 | B | open, no fix tried |  |
| tools-1 | A | open, no fix tried |  |
| tools-2 | C | open, no fix tried |  |
| tools-3 | D | open, no fix tried |  |
| tools-4 | C | open, no fix tried |  |
| tools-5 | C | open, no fix tried |  |
| tools-6 | E | open, no fix tried |  |
| tools-7 | E | open, no fix tried |  |
| tools-8 | C | open, no fix tried |  |
| tools-9 | E | open, no fix tried |  |
| tools-10 | E | open, no fix tried |  |
| tools-11 | E | open, no fix tried |  |
| tools-12 | C | open, no fix tried |  |
| tools-13 | E | open, no fix tried |  |
| K1 | A | open, no fix tried |  |
| K2 | A | open, no fix tried |  |
| K3 | A | open, no fix tried |  |
| K4 | A | open, no fix tried |  |
| K5 | A | open, no fix tried |  |
| K6 | A | open, no fix tried |  |
| K7 | A | open, no fix tried |  |
| K8 | A | open, no fix tried |  |
| K9 | A | open, no fix tried |  |
| K10 | A | open, no fix tried |  |
| K11 | A | open, no fix tried |  |
| K12 | A | open, no fix tried |  |
| K13 | A | open, no fix tried |  |
| K14 | A | open, no fix tried |  |
| K15 | A | open, no fix tried |  |
| K16 | A | open, no fix tried |  |
| K17 | A | open, no fix tried |  |
| K18 | A | open, no fix tried |  |
| K19 | A | open, no fix tried |  |
| K20 | B | open, no fix tried |  |
| K21 | B | open, no fix tried |  |
| K22 | B | open, no fix tried |  |
| K23 | B | open, no fix tried |  |
| K24 | B | open, no fix tried |  |
| K25 | B | open, no fix tried |  |
| K26 | B | open, no fix tried |  |
| K27 | B | open, no fix tried |  |
| K28 | B | open, no fix tried |  |
| K29 | B | open, no fix tried |  |
| K30 | B | open, no fix tried |  |
| K31 | B | open, no fix tried |  |
| K32 | B | open, no fix tried |  |
| K33 | B | open, no fix tried |  |
| K34 | B | open, no fix tried |  |
| K35 | C | open, no fix tried |  |
| K36 | C | open, no fix tried |  |
| K37 | C | open, no fix tried |  |
| K38 | C | open, no fix tried |  |
| K39 | C | open, no fix tried |  |
| K40 | C | open, no fix tried |  |
| K41 | C | open, no fix tried |  |
| K42 | C | open, no fix tried |  |
| K43 | C | open, no fix tried |  |
| K44 | C | open, no fix tried |  |
| K45 | C | open, no fix tried |  |
| K46 | C | open, no fix tried |  |
| K47 | C | open, no fix tried |  |
| K48 | C | open, no fix tried |  |
| K49 | C | open, no fix tried |  |
| K50 | C | open, no fix tried |  |
| K51 | C | open, no fix tried |  |
| K52 | C | open, no fix tried |  |
| K53 | C | open, no fix tried |  |
| K54 | D | open, no fix tried |  |
| K55 | D | open, no fix tried |  |
| K56 | D | open, no fix tried |  |
| K57 | D | open, no fix tried |  |
| K58 | D | open, no fix tried |  |
| K59 | D | open, no fix tried |  |
| K60 | D | open, no fix tried |  |
| K61 | D | open, no fix tried |  |
| K62 | D | open, no fix tried |  |
| K63 | D | open, no fix tried |  |
| K64 | D | open, no fix tried |  |
| K65 | D | open, no fix tried |  |
| K66 | D | open, no fix tried |  |
| K67 | E | open, no fix tried |  |
| K68 | E | open, no fix tried |  |
| K69 | E | open, no fix tried |  |
| K70 | E | open, no fix tried |  |
| K71 | E | open, no fix tried |  |
| K72 | E | open, no fix tried |  |
| K73 | E | open, no fix tried |  |
| K74 | E | open, no fix tried |  |
| K75 | E | open, no fix tried |  |
| K76 | E | open, no fix tried |  |
| K77 | E | open, no fix tried |  |
| K78 | E | open, no fix tried |  |
| K79 | E | open, no fix tried |  |
| K80 | E | open, no fix tried |  |
| K81 | E | open, no fix tried |  |
| K82 | E | open, no fix tried |  |
| K83 | E | open, no fix tried |  |
| K84 | E | open, no fix tried |  |
| K85 | E | open, no fix tried |  |
| K86 | E | open, no fix tried |  |
| K87 | E | open, no fix tried |  |
| K88 | E | open, no fix tried |  |
| K89 | E | open, no fix tried |  |
| K90 | E | open, no fix tried |  |
| K91 | E | open, no fix tried |  |
| K92 | E | open, no fix tried |  |
| K93 | E | open, no fix tried |  |
| K94 | E | open, no fix tried |  |
| K95 | E | open, no fix tried |  |
| K96 | E | open, no fix tried |  |
| K97 | E | open, no fix tried |  |
| K98 | E | open, no fix tried |  |
| K99 | E | open, no fix tried |  |
| [web-1](web-1.md) | D | fixed | ScenarioIT.printsThreeAnswersInDemo |
| web-2 | C | open, no fix tried |  |
| web-3 | C | open, no fix tried |  |
| [web-4](web-4.md) | A | fixed | WebUiScreensTest.marksRecordOutdatedWithinMaxVerdictAge |
| web-5 | C | open, no fix tried |  |
| web-6 | C | open, no fix tried |  |
| web-7 | E | open, no fix tried |  |
| web-8 | E | open, no fix tried |  |
