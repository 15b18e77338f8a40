# Bugs

`scripts/update-bug-index.py` writes this table from the entries here, `without-case.txt` and `journal/finds`.

| ID | Severity | Status | Test |
|---|---|---|---|
| [api-1](api-1.md) | A | fixed | ExplainTest.reportsLeftOverRecordOfKeyThatAnotherShardHas, ExplainTest.reportsFindingThatOutlivedItsAuditSession |
| [api-2](api-2.md) | A | fixed | FindingCommandsTest.rechecksKeysOfClosedFindingAtTheirLaterPositions |
| [api-3](api-3.md) | E | fixed | FindingCommandsTest.rechecksRepairedExtraRow |
| [api-4](api-4.md) | B | fixed | ValueEqualityTest.roundsTieAsDeclared |
| [api-5](api-5.md) | B | fixed | ValueEqualityTest.keepsDigitsOfEpochNumberThatExpressionSelects |
| [api-6](api-6.md) | C | fixed | ShardedSourceTest.normalizesKeyWithoutReadingTablesWhoseKeysHaveOneTextForm, ExplainTest.searchesConvertedKeyAlsoIfAnotherShardHasTypedText |
| [api-7](api-6.md) | C | fixed | ShardedSourceTest.normalizesKeyWithoutReadingTablesWhoseKeysHaveOneTextForm, ExplainTest.searchesConvertedKeyAlsoIfAnotherShardHasTypedText |
| [api-8](api-8.md) | C | open, only in an upgrade from 73584b5f, whose steps avoid it | ValueEqualityTest.changesFingerprintOnlyIfExpressionReturnsExactNumbers, InheritedFindingTest.closesAfterTheRepairOfAKeyThatCannotBeHashedAgain |
| [api-9](api-9.md) | D | fixed | AvroFormatTest.allocatesNoFixedValueThatExceedsItsRecord |
| [api-10](api-10.md) | E | fixed | FindingCommandsTest.acknowledgesThroughEveryMonitorWithoutChangingVerdict |
| [api-11](api-1.md) | A | fixed | ExplainTest.reportsLeftOverRecordOfKeyThatAnotherShardHas, ExplainTest.reportsFindingThatOutlivedItsAuditSession |
| [clients-1](clients-1.md) | D | fixed | ArchitectureTest.startsNoVirtualThread |
| [clients-2](clients-2.md) | A | fixed | ProjectionSamplerTest.findsDifferenceOnlyOnceSlowSourceReachesHead |
| [clients-3](clients-3.md) | A | fixed | ExplainTest.neverCallsTruncatedAnswerCaughtUp |
| [clients-4](clients-4.md) | D | fixed | PostgresRepairTest.changesOnlyDamagedRowsAndComparedColumns |
| [clients-5](clients-5.md) | D | fixed | ResponseBudgetTest.refusesOnlyLargeResponsesUntilStalledClientDisconnects |
| [clients-6](clients-6.md) | B | fixed | ValueEqualityTest.roundsTieAsDeclared |
| [clients-7](clients-7.md) | A | fixed | ValueEqualityTest.keepsDigitsOfDecimalThatExpressionSelects |
| [clients-8](clients-8.md) | A | fixed | ValueEqualityTest.comparesEverySpellingOfDottedName |
| [clients-9](clients-9.md) | A | fixed | ServerEventVerdictTest.reportsRowOfShardThatTheSourceLacks |
| [clients-10](core-3.md) | C | fixed | RepairProofTest.followsASecondSkippedWriteAndOutlastsAnOutdatedRepair |
| [clients-11](clients-11.md) | E | fixed | catchup.rules.test.yml (run by TarballIT), MetricsScrapeTest.omitsFindingCountWhileFindingsAreRebuilt |
| [clients-12](clients-12.md) | E | fixed | OperatorRequestTest.ignoresADelayedRepetitionOfAPauseAlsoAfterARestart |
| [clients-13](clients-4.md) | E | fixed | PostgresRepairTest.changesOnlyDamagedRowsAndComparedColumns |
| [clients-14](clients-14.md) | D | fixed | RepairScriptTest.deletesOnlyDocumentsThatSourceLacks, FindingCommandsTest.exportsStoredIdOfRowWithoutKey |
| [clients-15](clients-15.md) | C | fixed | ShardedSourceTest.normalizesKeyWithTypeOfEachShard |
| [clients-16](clients-16.md) | B | fixed | ValueEqualityTest.ignoresNestedPathInColumnWithInitialValue |
| [clients-17](clients-17.md) | E | fixed | FindingCommandsTest.rechecksWithScrubAndClosesOnlyAfterRepair |
| [clients-18](clients-18.md) | E | fixed | ThrottleTest.scansNoPausedCopyForKeyNames |
| [clients-19](clients-19.md) | E | fixed | ProjectionSamplerTest.acceptsOnlyExpiredRecordAsAbsent |
| [clients-20](clients-20.md) | E | fixed | ClientCommandsTest.sendsNoSlowRequestToStalledMonitor |
| [clients-21](clients-21.md) | C | fixed | GapFloodTest.callsNoLostRowADuplicateWhenTheRowCountWraps |
| [clients-22](clients-22.md) | E | fixed | ExplainTest.explainsAnyLegalKey |
| [clients-23](clients-14.md) | E | fixed | RepairScriptTest.deletesOnlyDocumentsThatSourceLacks, FindingCommandsTest.exportsStoredIdOfRowWithoutKey |
| [columns-1](columns-1.md) | C | fixed | ResumptionTest.keepsHistoriesAfterCrashBetweenCheckpointsOfPublicationSwitch |
| [columns-2](columns-2.md) | B | fixed | RewriteTest.confirmsNoRowOfSubscriberThatIsBehindBackfillOfRoundedColumn, ResumptionTest.givesPositionOnlyToColumnsWhoseValuesDdlMayHaveChanged |
| [columns-3](columns-3.md) | A | fixed | BackupCommandsTest.replacesNoArchive |
| [columns-4](columns-4.md) | C | fixed | ResumptionTest.givesPositionOnlyToColumnsWhoseValuesDdlMayHaveChanged |
| [connectors-1](connectors-1.md) | A | fixed | HostSelectionTest.refusesFencedPrimaryWhileAnotherHostIsSilent |
| [connectors-2](connectors-2.md) | B | fixed | ServerEventVerdictTest.reportsRowOfShardThatTheSourceLacks |
| [connectors-3](connectors-3.md) | E | fixed | ResumptionTest.keepsHistoryWhoseLastCommitWasOnDroppedPartition |
| [connectors-4](connectors-4.md) | C | fixed | RocksDbConnectorTest.keepsDamagedWatermarkAcrossCheckpointOfPreviousRelease, fault case upgrade-damaged-rocksdb |
| [connectors-5](connectors-5.md) | C | fixed | SourceEventTest.restoresToastValueOfRowWhoseKeyIsNoUtf8 |
| [copies-1](copies-1.md) | C | fixed | RefreshTest.claimsRefreshedWriteThatAliasFilterExcludes |
| [copies-2](copies-2.md) | C | fixed | RefreshTest.claimsWritesBeforeRejectedWrite |
| [copies-3](copies-3.md) | B | fixed | `ReportedCaseVerdictTest.comparesTimestampsIntervalsAndArraysStoredAsText` |
| [copies-4](copies-4.md) | B | fixed | ColumnEffectVerdictTest.refusesOnlyTheRowWhoseUntypedValueTheColumnRewrites, FieldStorageTest.explainsOnlyRowsWhoseValueTheColumnRewrites |
| [copies-5](copies-5.md) | B | fixed | ColumnEffectVerdictTest.refusesRowWithDefaultOfOmittedMemberAndFindsAnotherValue |
| [copies-6](copies-6.md) | A | fixed | DroppedValueTest.judgesEachValueOfField |
| [copies-7](copies-7.md) | E | fixed | MappingTest.namesShardFieldAsTheCauseIfNoDocumentMatches |
| [copies-8](copies-8.md) | D | fixed | AliasTest.ignoresNamesOfFilterQueries |
| [core-1](core-1.md) | A | fixed | RetainedScopeTest.confirmsARecordThatReturnsAfterItsDeleteLeftTheHistory |
| [core-2](core-2.md) | A | fixed | TtlTest.matchesAlthoughMostRecordsArePurged |
| [core-3](core-3.md) | A | fixed | RepairProofTest.followsASecondSkippedWriteAndOutlastsAnOutdatedRepair |
| [core-4](core-4.md) | A | fixed | RepairProofTest.takesThePositionOfItsKeyInANewHistory |
| [core-5](core-5.md) | B | fixed | BacklogTest.keepsTheVersionsThatASlowWorkerStillWrites |
| [core-6](core-5.md) | B | fixed | BacklogTest.keepsTheVersionsThatASlowWorkerStillWrites |
| [core-7](kafka-1.md) | B | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [core-8](core-8.md) | D | fixed | DeviationLimitTest |
| [core-9](core-9.md) | D | fixed | ReloadTest.movesShardOfTrimmedLogToNewAgents |
| [core-10](core-10.md) | D | fixed | ReloadTest.readsSourceEverySecondWithLongRoundInterval |
| [core-11](core-11.md) | D | fixed | GapFloodTest.placesAnOverflowWithoutPositionsInTheRetainedLog |
| [core-12](core-12.md) | D | fixed | RetainedScopeTest.auditsANewProjectionFromWhereTheLogThenBegan |
| [core-13](core-13.md) | C | fixed | LargeBackupTest.prefersItsFileToANewerBackup |
| [core-14](core-14.md) | C | impossible to fix; a limit in `docs/watermarks.md` | fault case `held-record-only-overdue` |
| [core-15](core-3.md) | C | fixed | RepairProofTest.followsASecondSkippedWriteAndOutlastsAnOutdatedRepair |
| [core-16](core-16.md) | E | fixed | ReloadTest.scrubsAtOnceAfterPeriodIsLowered |
| [core-17](core-17.md) | E | fixed | ReloadTest.keepsHistoryWithinRaisedSizeLimit |
| [core-18](core-1.md) | A | fixed | RetainedScopeTest.confirmsARecordThatReturnsAfterItsDeleteLeftTheHistory |
| [core-19](core-19.md) | B | fixed | RetainedScopeTest.reportsNoLossOfTrimmedKeysThatDifferedUnderAWrongOption |
| [core-20](core-20.md) | C | fixed | ReloadTest.keepsGapGroupWhenAccessOptionsOfCopyChange |
| [core-21](core-21.md) | D | fixed | ContinuousShardTest.backfillsEachProjectionOfSharedId |
| [core-22](core-22.md) | D | fixed | CheckpointDirectoryTest.forgetsFailureOfFileThatIsNoLongerWritten |
| [core-23](core-23.md) | E | fixed | DeviationLimitTest.keepsSessionOnlyIfTimeoutsChange |
| [core-24](core-24.md) | E | fixed | GapFloodTest.groupsASkippedRunOfASelectiveView |
| [engines-1](engines-1.md) | B | fixed | SharedCopyVerdictTest.reportsLagAfterRestoreToBeforeMove |
| [engines-2](engines-2.md) | B | fixed | SharedCopyVerdictTest.reportsLagOfKeyThatReturnsToFormerPartition |
| [engines-3](engines-3.md) | A | fixed | ReplicaMergerTest.keepsDamageOfAbsentReplicaUntilRewrite, ReplicaTest.reportsUnreadReplicaOnlyIfItHadFiles, RepairProofTest.keepsAKeyUntilItIsRewrittenOrEveryReplicaIsRead, FindingOwnershipTest.keepsAnUnlistedFindingWhileAReplicaIsUnread |
| [engines-4](engines-4.md) | A | fixed | MovedKeyTest.keepsFindingWhoseDeleteIsSkippedBeforeShardIsAdded |
| [engines-5](engines-5.md) | C | fixed | MovedKeyTest.ordersVersionsThatHaveLeftBothHistories, DeleteSweeperTest.boundsTheOrderOfATrimmedVersionByTheRetainedLog |
| [engines-6](engines-6.md) | A | fixed | MovedKeyTest.reportsLossOnceNewHistoryLacksDeleteInOtherShard |
| [engines-7](engines-7.md) | A | fixed | SharedCopyVerdictTest.findsSkippedReturnWithFormerContent |
| [engines-8](engines-8.md) | B | fixed | KafkaPipelineTest.blamesNoReplicaForSegmentThatEarlierPolicyTrimmed |
| [engines-9](engines-9.md) | B | fixed | DebeziumTopicTest.completesPlaceholderFromAnotherPartition, DebeziumTopicTest.takesNoValueFromAnotherPartitionIfOwnOneWasTrimmed, OrderedMergeTest.givesOnlyUnexplainedRecordToLaterUndecodableVersion |
| [engines-10](engines-10.md) | B | fixed | DeleteSweeperTest.datesNoTruncationByTheRecordThatTakesItsPosition, OrderedMergeTest.acceptsInsertAfterTruncationThatFormerShardClaims |
| [engines-11](engines-11.md) | E | fixed | ProjectionSamplerTest.omitsOnlyRecordsWithLaterEntryInOtherShard |
| [engines-12](engines-12.md) | A | fixed | SharedCopyVerdictTest.verifiesNoPendingDeleteInOtherPartition, MovedKeyTest.verifiesNoDeleteThatArrivesBetweenReadAndRound |
| [indexes-1](indexes-1.md) | B | fixed | IndexChangeTest.readsShrunkIndexWhoseDocumentsShareSequenceNumbers |
| [indexes-2](indexes-2.md) | B | fixed | RefreshTest.claimsNoUnlistedWriteThatNestedObjectsOutnumber |
| [indexes-3](indexes-3.md) | A | fixed | MappingTest.judgesLengthByLimitAtTimeOfWrite |
| [indexes-4](indexes-4.md) | A | fixed | MappingTest.probesFieldOfEachType |
| [indexes-5](indexes-5.md) | A | fixed | IndexChangeTest.readsReplicaAgainUnderNewPrimaryTerm |
| [indexes-6](indexes-6.md) | C | fixed | IndexChangeTest.readsOtherDocumentsBesideSourceThatCannotBeRewritten |
| [indexes-7](indexes-7.md) | A | fixed | IndexChangeTest.failsOnIdleIndexThatRejectsSearches |
| [indexes-8](indexes-8.md) | E | fixed | ReplicaTest.findsLostFileOfLastCommit |
| [indexes-9](indexes-9.md) | E | fixed | OverloadTest.boundsResponsesWithEscapedCharacters |
| [indexes-10](indexes-10.md) | B | fixed | PendingWatermarksTest.withholdsWatermarkAgainAfterRewind |
| [indexes-11](indexes-11.md) | A | fixed | ServedIndexTest.stopsReadingDirectoryThatLinkHasLeft |
| [indexes-12](indexes-12.md) | A | fixed | ServedIndexTest.namesDocumentsBehindTermThatIsOutOfOrder |
| [indexes-13](indexes-13.md) | B | fixed | ServedIndexTest.ignoresRepeatsOfNumber |
| [indexes-14](indexes-14.md) | B | fixed | OlderVersionTest.statesThatOnlyLiveDocumentsOfLucene90AreInconclusive, UncertainCopyTest.confirmsOnlyWhatInconclusiveRowsCannotExplain |
| [indexes-15](indexes-15.md) | A | fixed | RecoveryTest.reflectsWalFileThatRecoveryHasLost |
| [indexes-16](indexes-16.md) | A | fixed | RecoveryTest.ignoresArchivedWalFilesFromBeforeRestore |
| [indexes-17](indexes-17.md) | A | fixed | RecoveryTest.reflectsVersionThatSingleDeleteUncovers |
| [indexes-18](indexes-18.md) | A | fixed | ColumnFamilyTest.failsUntilDefaultFamilyFlushesItsUnloggedWrite |
| [indexes-19](indexes-19.md) | D | fixed | ColumnFamilyTest.readsLoggedDatabaseInEveryState |
| [indexes-20](indexes-20.md) | A | fixed | RocksDbConnectorTest.neverTakesUnreadableWatermarkForNoClaim |
| [indexes-21](indexes-21.md) | A | fixed | RocksDbConnectorTest.distinguishesKeyOutsideLayoutFromRecordKey |
| [indexes-22](indexes-22.md) | A | fixed | RecoveryTest.failsScrubOfZeroedManifest |
| [indexes-23](indexes-23.md) | A | fixed | RecoveryTest.tellsIngestionThatReplacesFilesFromCompaction |
| [indexes-24](indexes-24.md) | E | fixed | RecoveryTest.readsMoreLiveWalFilesThanItKeepsDeletedOnes |
| [indexes-25](indexes-25.md) | A | fixed | ExternalWatermarkCopyTest.restoresReleasedWatermarkIfCheckpointHasOne |
| [indexes-26](indexes-26.md) | A | fixed | ReplicaTest.findsSecondDamageInFileWhoseFirstIsExplained |
| [journeys-1](journeys-1.md) | D | fixed | HotKeyTest.resolvesTheInitialGapOnceATrailingKeyReachesTheFirstWatermark, the fault case `trailing-key-after-restart` |
| [journeys-2](journeys-2.md) | C | fixed | HotKeyTest.confirmsChangingCorruptionUnlessCompactionRemovedTheEntries, the fault case `corrupted-hot-key` |
| [journeys-3](journeys-3.md) | E | fixed | ExportTest.listsAKeyOnceThatMovesToALaterPage, the fault case `export-of-rewritten-keys` |
| [journeys-4](journeys-4.md) | A | fixed | HotKeyTest.keepsAnAdoptedStaleRecordThatEqualsAPendingVersion, HotKeyTest.recognizesARepairDuringAMoveWhileAnotherVersionIsPending, the fault case `stale-record-after-move` |
| [journeys-5](journeys-5.md) | E | fixed | RestoredRunTest.continuesARunAcrossRewritesOfOneOfItsKeys |
| [journeys-6](journeys-6.md) | C | fixed | HotKeyTest.inheritsTheAgeOfChangingCorruption, the fault case `corrupted-hot-key-after-move` |
| [journeys-7](journeys-7.md) | C | fixed | HotKeyTest.confirmsAnUnobservedRemovalUnlessADeleteExplainsIt, the fault case `lost-hot-key-without-watermark` |
| [kafka-1](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-2](kafka-2.md) | A | fixed | UnresponsiveBrokerTest.leavesLeaderThatHasLostController |
| [kafka-3](kafka-1.md) | B | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-4](kafka-4.md) | A | fixed | SharedCopyVerdictTest.comparesEachPartitionInItsOwnColumns |
| [kafka-5](kafka-1.md) | B | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-6](kafka-6.md) | C | fixed | KafkaLogFilesTest.claimsTailThatIsLostInsideTransaction |
| [kafka-7](kafka-7.md) | A | fixed | KafkaLogFilesTest.namesTransactionWhoseCommitMarkerHasFlippedBit |
| [kafka-8](kafka-8.md) | B | fixed | ReplicatedTopicTest.expectsCompactionOfOldTimestampsDespiteMinimumLag |
| [kafka-9](kafka-9.md) | A | fixed | ReplicatedTopicTest.statesFirstPositionOfTopicThatWasTrimmedBeforeItBecameCompacted |
| [kafka-10](kafka-10.md) | D | fixed | AvroFormatTest.ignoresDefaultThatDoesNotFitItsType |
| [kafka-11](kafka-11.md) | B | fixed | AvroFormatTest.decodesRecordOnceRegistryKnowsItsSchema |
| [kafka-12](kafka-12.md) | D | fixed | BacklogReadTest.fetchesEachBatchOnceForToastLookups |
| [kafka-13](kafka-12.md) | D | fixed | BacklogReadTest.fetchesEachBatchOnceForToastLookups |
| [kafka-14](kafka-14.md) | C | fixed | TopicVerdictTest.findsSkippedTruncationInIdlePartition |
| [kafka-15](kafka-15.md) | D | fixed | DebeziumTopicTest.resumesTableWithMostColumns |
| [kafka-16](kafka-16.md) | B | fixed | ReleasedOverwritesTest.addsDeleteThatEveryShardHasForgotten, MovedKeyTest.remembersDeleteInAnotherShardWithoutHistoryOrDisk |
| [kafka-17](kafka-17.md) | E | fixed | PartitionLogTest.forgetsOpenTransactionThatNewLeaderLacks |
| [kafka-18](kafka-18.md) | B | fixed | DebeziumTopicTest.keepsInitialValueOfAddedColumnInSecondReadOfLog |
| [kafka-19](kafka-19.md) | D | fixed | DebeziumTopicTest.staysCompleteIfLateTruncationCoversTrimmedRecords |
| [kafka-20](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-21](kafka-2.md) | E | fixed | UnresponsiveBrokerTest.leavesLeaderThatHasLostController |
| [kafka-22](kafka-22.md) | D | fixed | RecordFormatTest.makesRecordWithExcessivePaddingUndecodable |
| [kafka-23](kafka-23.md) | C | fixed | TopicVerdictTest.findsDamageBesideEncodedValue |
| [load-1](load-1.md) | B | fixed | FindingOwnershipTest.keepsTheKeysThatAnOldDiskLacks |
| [load-2](load-2.md) | C | fixed | ExplainedGapTest.callsNoYoungGapLateThatAnOpenFindingMayCover |
| [load-3](load-3.md) | E | fixed | RestoredRunTest, FindingOwnershipTest.keepsTheKeysThatAnOldDiskLacks |
| [load-4](record-11.md) | C | fixed | FindingOwnershipTest.keepsItsKeysOnAnotherStoreWhoseWatermarkIsBelowThem |
| [load-5](load-5.md) | E | fixed | OperatorRequestTest.listsConcurrentNotesOldestFirst |
| [logs-1](logs-1.md) | B | fixed | SharedPositionTest.confirmsNoPendingInsertWithoutWatermark |
| [logs-2](logs-2.md) | B | fixed | UnnoticedTruncationTest.takesNewEntriesAtThePositionsOfDroppedDeletesForLag |
| [logs-3](logs-3.md) | C | fixed | SharedPositionTest.measuresLagFromInsertAfterAppliedTruncation |
| [logs-4](logs-4.md) | B | fixed | DeleteSweeperTest.keepsTheDeleteOfAVersionWhoseShardHasLaterWrites |
| [migrations-1](migrations-1.md) | C | fixed | StateIdentityTest.opensTheGapFileOfAProjectionThatTheUpgradeHasRevised, ReleasedGapTableTest |
| [migrations-2](migrations-2.md) | B | fixed | RenameDetectorTest.findsRenameInColumnsWithoutVersions |
| [migrations-3](migrations-3.md) | C | fixed | ServerEventVerdictTest.keepsTemporarySlotWhenTheUserAndTheScrubLimitsChange |
| [migrations-4](migrations-4.md) | A | fixed | ConfigWatcherTest.delaysHalfWrittenStore |
| [migrations-5](migrations-5.md) | A | fixed | RetainedScopeTest.keepsTheScopeOfAProjectionThatAnUpgradeBuildsAgain |
| [migrations-6](migrations-6.md) | E | fixed | BackupCommandsTest.archivesTheBackupThatAMonitorOfAnEarlierReleaseReplaces |
| [migrations-7](migrations-7.md) | E | fixed | ReleasedVersionTest.nodeStatesAVersionThatNoReleaseHad |
| [moves-1](moves-1.md) | B | fixed | MovedKeyTest.reportsLagIfMoveAndReturnAreInBacklog |
| [moves-2](moves-2.md) | E | fixed | UnwitnessedEntryTest.confirmsANoteThatHalfOfTheWitnessesKnowOf |
| [moves-3](moves-3.md) | A | fixed | MovedKeyTest.verifiesNoPendingDeleteThatAnotherEntryFollows |
| [moves-4](moves-4.md) | A | fixed | MovedKeyTest.verifiesNoMoveAfterRestoreToBeforeReturn |
| [moves-5](moves-5.md) | A | fixed | MovedKeyTest.keepsFindingOfSkippedDeleteWhileLaterInsertIsPending |
| [moves-6](moves-6.md) | A | fixed | MovedKeyTest.keepsFindingOfForgottenDeleteThatLowestShardHasConfirmed |
| [moves-7](moves-7.md) | C | open, only in an upgrade from 73584b5f, whose steps avoid it | UnwitnessedEntryTest.delaysAFindingWhileAMonitorStoresEntriesButNoAnnouncement |
| [moves-8](moves-8.md) | C | fixed | UnwitnessedEntryTest.waitsForASlowWitnessWhileAMonitorIsDown |
| [network-1](network-1.md) | A | fixed | MovedKeyTest.keepsFindingOfExtraRowAcrossRescanWhileOtherShardIsUnavailable |
| [network-2](network-2.md) | A | fixed | UnclaimedCopyTest.passesASkipAmongWritesThatOnlyARescanShows |
| [network-3](network-3.md) | A | fixed | UnclaimedCopyTest.confirmsTheLossOfACorrectRecordThatCameAndWentWithinARound, MovedKeyTest.reportsRecordThatCameAndWentWithinOneReadWithoutWatermark |
| [network-4](record-11.md) | C | fixed | FindingOwnershipTest.keepsItsKeysOnAnotherStoreWhoseWatermarkIsBelowThem |
| [network-5](network-5.md) | E | fixed | FailoverTest.leavesOnlyThePresentAgentAfterFailedLookup |
| [operations-1](operations-1.md) | C | open, partly fixed | FindingAdoptionTest, FindingOwnershipTest.closesOnATrimmedLogAfterANewHashSeedOnlyOnceEveryKeyIsRepaired, FindingOwnershipTest.closesAnUnlistedFindingOfATrimmedLogOnlyByTheTableThatHasItsKeys |
| [operations-2](operations-2.md) | D | fixed | PostgresRepairTest.repairsPartitionsAndMovesNoRowOfChildTable |
| [operations-3](operations-3.md) | D | fixed | RemovedAgentTest.retriesDropOfDurableReaderAfterRestart |
| [operations-4](operations-4.md) | A | fixed | FindingOwnershipTest.keepsAnUnlistedFindingWhoseKeysATrimmedLogMayNotName |
| [operations-5](operations-5.md) | B | fixed | ReportedSinkCases.auditsRenamedColumnOnceFieldReadsBothNames |
| [operations-6](recorded-5.md) | C | fixed | IdleShardTest.confirmsASecondLossAfterAMove, confirmsASecondLossAfterANewSnapshot, confirmsASecondLossAfterTheWatermarkFallsBelowTheSnapshot |
| [operations-7](operations-7.md) | E | fixed | PostgresRepairTest.repairsCompositeKeysInAnyOrderOfUniqueValues |
| [operator-1](operator-1.md) | A | fixed | MembershipTest.replacesTheOnlyMonitor, MembershipTest.startsNoSecondClusterWhileTheOldOneIsSilent, MembershipTest.firstInstallationNamesTheAgentsThatItWaitsFor, RecoveryRuleTest.startsANewClusterOnlyOnceAMajorityOfTheWitnessesKnowsNoOther |
| [operator-2](operator-2.md) | A | fixed | StorageRepairTest.survivingLogPrevailsOverASecondRestore |
| [operator-3](operator-3.md) | A | fixed | MembershipTest.diskFromBeforeTheGrowthWaitsForTheOtherMonitors |
| [operator-4](operator-4.md) | A | fixed | StoredFormatTest.writesVersionsThatEarlierReleasesRefuse |
| [operator-5](operator-5.md) | A | fixed | ConfigWatcherTest.ignoresRemovalByStalledWriterOfANewFile |
| [operator-6](operator-6.md) | A | fixed | ConfigWatcherTest.ignoresHalfWrittenProjection |
| [operator-7](operator-7.md) | D | fixed | StorageRepairTest.appendsAgainAfterTheEndOfAFileIsDamaged |
| [operator-8](operator-8.md) | D | fixed | StorageRepairTest.keepsItsNotesInARenamedCluster |
| [operator-9](operator-9.md) | D | fixed | OperatorRequestTest.restartsBesideAnAbsentMonitorAfterConcurrentNotes |
| [operator-10](operator-10.md) | D | fixed | StorageRepairTest.keepsItsNotesAfterAFullDiskLeftAFileEmpty |
| [operator-11](operator-11.md) | A | fixed | OperatorRequestTest.storesEveryAcceptedNoteWhileItsFindingCloses |
| [operator-12](operator-12.md) | A | fixed | MembershipTest.leaderWithAnOutdatedAgentAddressClosesNoFinding |
| [operator-13](core-20.md) | C | fixed | ReloadTest.keepsGapGroupWhenAccessOptionsOfCopyChange |
| [operator-14](postgresql-9.md) | D | fixed | SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster |
| [operator-15](operator-15.md) | E | fixed | VerdictTest.revertsAnInventoryOnlyIfAMajorityHasTheConfiguration |
| [operator-16](operator-16.md) | E | fixed | NodeSecurityTest.issuesCertificatesWithTheAppendedAuthority |
| [operator-17](operator-17.md) | D | fixed | ConnectorOptionsTest.omitsAPasswordFromASyntaxError |
| [operator-18](operator-18.md) | E | fixed | ConnectorOptionsTest.loadsOnAMonitorWithoutAnyReferencedValue |
| [operator-19](operator-19.md) | D | fixed | MembershipTest.addsARemovedMonitorAgainWithItsDisk |
| [operator-20](operator-20.md) | D | fixed | MembershipTest.replacesTwoOfThreeMonitorsAtOnce |
| [operator-21](operator-21.md) | E | fixed | ConnectorOptionsTest.validatesTheOtherOptionsWithoutThePassword |
| [postgresql-1](postgresql-1.md) | A | fixed | SourceEventTest.statesNoOldHeadAfterSenderStall |
| [postgresql-2](postgresql-2.md) | A | fixed | SourceScrubVerdictTest.reportsFailingSourceScrubAndStillFindsLoss |
| [postgresql-3](core-4.md) | A | fixed | RepairProofTest.takesThePositionOfItsKeyInANewHistory |
| [postgresql-4](postgresql-4.md) | D | fixed | ServerEventVerdictTest.followsKeyThatChangesOnTheCopyFirst |
| [postgresql-5](postgresql-5.md) | B | fixed | WriteVisibilityTest.waitsUntilTheFeedPassesTheInsertPosition |
| [postgresql-6](postgresql-6.md) | B | fixed | SourceEventTest.takesSnapshotAfterPublicationIsRecreated |
| [postgresql-7](postgresql-7.md) | B | fixed | SourceEventTest.takesSnapshotAfterEnumLabelOfKeyIsRenamedButNotAdded |
| [postgresql-8](postgresql-8.md) | D | fixed | SourceEventTest.releasesFeedOfIdleReaderAtShutdown |
| [postgresql-9](postgresql-9.md) | D | fixed | SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster |
| [postgresql-10](kafka-15.md) | D | fixed | DebeziumTopicTest.resumesTableWithMostColumns |
| [postgresql-11](postgresql-11.md) | E | fixed | BackfillTest.rebuildsProjectionWithoutFreeSlot |
| [postgresql-12](postgresql-12.md) | E | fixed | DdlHistoryTest.keepsHistoryThroughRewriteThatClearsInitialValue, RewriteTest |
| [postgresql-13](postgresql-13.md) | E | fixed | SourceEventTest.decodesWritesFromBeforeRename |
| [postgresql-14](postgresql-21.md) | E | fixed | HostSelectionTest.choosesPrimaryByRecoveryState |
| [postgresql-15](postgresql-15.md) | E | fixed | ServerEventVerdictTest.matchesLowerCaseKeyByName |
| [postgresql-16](postgresql-16.md) | E | fixed | DurableSlotTest.resumesWithoutSpillingOpenTransaction |
| [postgresql-17](postgresql-17.md) | E | fixed | FleetVerdictTest.auditsOtherTablesOfCopyWhileOneIsLocked |
| [postgresql-18](postgresql-18.md) | D | fixed | SourceEventTest.readsSchemaOnceForManyPartitions |
| [postgresql-19](postgresql-19.md) | B | fixed | StandbyVerdictTest.judgesNoDifferenceOfStandbyThatIsBehindDdl |
| [postgresql-20](postgresql-19.md) | B | fixed | StandbyVerdictTest.judgesNoDifferenceOfStandbyThatIsBehindDdl |
| [postgresql-21](postgresql-21.md) | A | fixed | HostSelectionTest.choosesPrimaryByRecoveryState |
| [postgresql-22](postgresql-22.md) | E | fixed | StandbySourceTest.refusesCopyThatIsThePrimary |
| [postgresql-23](postgresql-23.md) | B | fixed | SourceEventTest.deliversUnchangedRowOfDeferrableKey |
| [postgresql-24](clients-15.md) | C | fixed | ShardedSourceTest.normalizesKeyWithTypeOfEachShard |
| [postgresql-25](postgresql-25.md) | A | fixed | ServerEventVerdictTest.namesPartitionThatIsNotSynchronized |
| [postgresql-26](postgresql-26.md) | D | fixed | DurableSlotTest.replacesSlotWhenTheServerStopsBoundingIt |
| [postgresql-27](postgresql-27.md) | D | fixed | SourceEventTest.readsKeyTypeOutsideSearchPath |
| [procedures-1](procedures-1.md) | A | fixed | StoredCheckpointTest.scansCopyAgainIfOnlyItsHashesWereRevised |
| [procedures-2](procedures-2.md) | C | fixed | NodePollerTest.showsAStoppedNodeAsDownBeforeTheNextPoll |
| [procedures-3](procedures-3.md) | D | fixed | MembershipTest.monitorThatMovedUnderItsNameIsNotReady |
| [procedures-4](K19.md) | A | fixed | FindingOwnershipTest.narrowsAnUnlistedFindingOfALostTableToItsUnrepairedKeys, FindingOwnershipTest.mergesAFindingIntoAnOlderOneThatOwnsItsKey |
| [procedures-5](procedures-5.md) | A | fixed | ReloadTest.keepsStateOfTrimmedLogThroughUpgradeAndAddedShards |
| [procedures-6](record-11.md) | C | fixed | FindingOwnershipTest.keepsItsKeysOnAnotherStoreWhoseWatermarkIsBelowThem |
| [procedures-7](procedures-7.md) | A | fixed | ReloadTest.reportsProblemUntilNewAgentHasHistoryOfItsPeer |
| [procedures-8](procedures-8.md) | C | fixed | SlotCleanupTest.continuesHistoryWhenAddedTableNeedsAnotherPublication |
| [record-12](record-12.md) | D | fixed | HeadClientTest.keepsNewClientAfterLateTimeoutOfClosedClient |
| [record-2](core-4.md) | A | fixed | RepairProofTest.takesThePositionOfItsKeyInANewHistory |
| [record-3](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [record-1](record-1.md) | A | fixed | BrokerRestartTest.beginsNewHistoryWhenBrokerReturnsWithOtherRecords |
| [record-14](record-14.md) | A | fixed | ExplainTest.reportsPendingWriteThatOnlyTheAuditingAgentHasRead |
| [record-13](record-13.md) | A | fixed | UnclaimedCopyTest.neverCallsKeyCorrectAfterItsSkippedDeleteLeftTheHistory |
| [record-5](operator-11.md) | A | fixed | OperatorRequestTest.storesEveryAcceptedNoteWhileItsFindingCloses |
| [record-4](record-4.md) | C | fixed | IdleShardTest.confirmsALostRecord |
| [record-9](record-9.md) | B | fixed | RecheckTest.takesNoOpenFindingAsProofOfLoss |
| [record-7](core-3.md) | C | fixed | RepairProofTest.followsASecondSkippedWriteAndOutlastsAnOutdatedRepair |
| [record-11](record-11.md) | C | fixed | FindingOwnershipTest.keepsItsKeysOnAnotherStoreWhoseWatermarkIsBelowThem |
| [record-10](core-4.md) | C | fixed | RepairProofTest.takesThePositionOfItsKeyInANewHistory |
| [record-8](record-8.md) | E | fixed | OperatorRequestTest.statesNoCountOfFindingsDuringARebuild |
| [record-6](operator-11.md) | E | fixed | OperatorRequestTest.storesEveryAcceptedNoteWhileItsFindingCloses |
| [recorded-1](recorded-1.md) | A | fixed | FindingPlannerTest.ignoresAnotherTableUntilItHasAdoptedThePresentFindings |
| [recorded-2](recorded-2.md) | A | fixed | FindingPlannerTest.ignoresAnotherTableUntilItHasAdoptedThePresentFindings, InheritedFindingTest.keepsAnAdoptedAbsentKeyThatTheSourceDeletesAndInsertsAgain |
| [recorded-3](recorded-3.md) | B | fixed | IdleShardTest.confirmsNoRecordThatAnEntryBelowTheSnapshotMayExplain |
| [recorded-4](recorded-4.md) | E | fixed | FindingOwnershipTest.closesAnExtraRowThatIsRemovedAtASnapshotWithTheSameKeyColumns, FindingOwnershipTest.followsItsRecordToANewPrimaryKey |
| [recorded-5](recorded-5.md) | C | fixed | IdleShardTest.confirmsASecondLossAfterAMove, confirmsASecondLossAfterANewSnapshot, confirmsASecondLossAfterTheWatermarkFallsBelowTheSnapshot |
| [recorded-6](recorded-6.md) | B | fixed | GapConfirmationTest.restartsTheTimeoutOfAKeyThatWasCorrectDuringAnOutage |
| [recorded-7](recorded-7.md) | C | fixed | FindingAdoptionTest.readsTheKeyOfAFindingUnderAnotherProjectionOrHashSeed |
| [regressions-1](regressions-1.md) | C | fixed | UnloggedChangeCheckTest; the fault cases `loss-after-ddl` and `repair-after-ddl`, with their variants `-wrong-row` |
| [regressions-2](regressions-2.md) | C | fixed | LagOnsetTest.takesNewOnsetForLagThatBeganDuringDowntime |
| [renames-1](renames-1.md) | B | fixed | ColumnEffectVerdictTest.refusesNullInFieldOfColumnThatEarlierEventLacksAndFindsAnotherValue, PathTest.explainsNullOfColumnForAbsentFieldButNeverMatchesIt |
| [renames-2](renames-2.md) | B | fixed | RenameDetectorTest.findsRenameOfAddedColumn |
| [renames-3](renames-3.md) | B | fixed | ReportedSinkCases.namesDroppedColumnOfOptionalField |
| [renames-4](renames-4.md) | B | fixed | ReportedSinkCases.statesRenameExpressionForWholeRows |
| [renames-5](renames-5.md) | E | fixed | PathTest.statesRenameExpressionThatAcceptsEventWithNeitherName |
| [renames-6](renames-6.md) | E | fixed | ReportedSinkCases.auditsNewNameOnlyWhileNoRowAtWatermarkPredatesRename |
| [review-1](review-1.md) | B | fixed | ValueEqualityTest.restoresOnlyDecimalThatExpressionSelects |
| [review-2](review-1.md) | E | fixed | ValueEqualityTest.restoresOnlyDecimalThatExpressionSelects |
| [review-3](review-3.md) | C | fixed | RecordExplainerTest.appliesKeyOfReleasedAgentToAllShards |
| [schemas-1](schemas-1.md) | A | fixed | PathTest.distinguishesAbsentColumnFromStoredNull |
| [schemas-2](schemas-2.md) | E | fixed | ReportedSinkCases.namesFieldWhoseAddedColumnLacksSourceDefault, and the fault case `rewritten-default` |
| [scrubs-1](scrubs-1.md) | C | fixed | MappingTest.probesFieldsOfNestedObjectsWithoutExpensiveQueries |
| [scrubs-2](scrubs-2.md) | B | fixed | MappingTest.acceptsWhatTheMappingOfMultiFieldOmits |
| [scrubs-3](scrubs-3.md) | B | fixed | MappingTest.acceptsNestedValueThatWasIndexedBeforeIgnoreAboveWasLowered |
| [scrubs-4](scrubs-4.md) | C | fixed | ReplicaMergerTest.keepsRestoredDamageOnlyUntilReplicaIsReplaced |
| [scrubs-5](scrubs-5.md) | D | fixed | PageCacheTest.doesNotContinueReadaheadOfAnotherReader |
| [slots-1](slots-1.md) | A | fixed | HostSelectionTest.endsSessionWhenFormerPrimaryTakesWrite, HostSelectionTest.waitsForWritablePrimaryThatRestartsAfterPromotion |
| [slots-2](slots-2.md) | B | fixed | UnloggedChangesTest.recordsPositionOfAddedColumnWithUnknownEarlierValues |
| [slots-3](slots-3.md) | B | fixed | UnloggedChangesTest.recordsPositionOfAddedColumnWithUnknownEarlierValues |
| [slots-4](slots-4.md) | E | fixed | RewriteTest.keepsHistoryThroughNewScaleOfColumnThatNoViewReads |
| [slots-5](slots-5.md) | C | fixed | SlotCleanupTest.continuesHistoryWhenAddedTableNeedsAnotherPublication, ContinuousHistoryTest.writesRequestedCheckpointOfNewTokenAtSamePosition |
| [slots-6](slots-6.md) | E | open; the rest is impossible to fix in general, and gives `UNKNOWN` | SlotCleanupTest.requestsCheckpointsUntilOneHasNewInitialValue, DowntimeHistoryTest.answersUnknownForColumnAddedAndRewrittenWhileAgentsAreStopped |
| [stores-1](stores-1.md) | A | fixed | HostSelectionTest.leavesFormerPrimaryAndNeverReturns |
| [stores-2](stores-1.md) | A | fixed | HostSelectionTest.leavesFormerPrimaryAndNeverReturns |
| [stores-3](stores-3.md) | B | fixed | HostSelectionTest.discardsSubscriptionWatermarkOfLostWal |
| [stores-4](stores-1.md) | A | fixed | HostSelectionTest.leavesFormerPrimaryAndNeverReturns |
| [stores-5](stores-5.md) | C | fixed | CombinedWatermarkSourceTest.readsOtherServersWhileOneHangs |
| [stores-6](stores-6.md) | C | fixed | HttpWatermarkConnectorTest.isolatesFailureOfOneShard |
| [stores-7](stores-7.md) | A | fixed | SubscriptionStateVerdictTest.followsOriginOfDisabledSubscription |
| [stores-8](stores-8.md) | A | fixed | RepairProofTest.keepsARemovedKeyUntilNoOtherShardLacksIt, MovedKeyNotesTest.passesNotesToFindingOfShardThatAbsentRecordMovesTo |
| [stores-9](stores-9.md) | C | fixed | MovedRowVerdictTest.findsLostRowWhileOtherTableIsUnreadable |
| [stores-10](stores-10.md) | A | fixed | DefaultSettingsTest.findsFlushedLossOfVerifiedRecordWithoutWal |
| [stores-11](stores-11.md) | B | fixed | DirectoryReaderTest.keepsTheBytesOfANonAsciiKey |
| [tools-1](tools-1.md) | A | fixed | BackupCommandsTest.keepsABackupWhoseNotesTheMonitorsLack |
| [tools-2](postgresql-8.md) | C | fixed | SourceEventTest.releasesFeedOfIdleReaderAtShutdown |
| [tools-3](postgresql-9.md) | D | fixed | SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster |
| [tools-4](tools-4.md) | C | fixed | BacklogTest.agesARewrittenKeyByTheIntervalOfASlowdown |
| [tools-5](tools-5.md) | C | fixed | ServerEventVerdictTest.keepsTemporarySlotWhenThePasswordChanges |
| [tools-6](tools-6.md) | E | fixed | BackupCommandsTest.restrictsAnExistingExportFileToItsOwner |
| [tools-7](tools-7.md) | E | fixed | OperatorRequestTest.removesThePauseOfARemovedView |
| [tools-8](tools-8.md) | C | fixed | FindingOwnershipTest.closesOnATrimmedLogAfterANewHashSeedOnlyOnceEveryKeyIsRepaired |
| [tools-9](tools-9.md) | E | fixed | CertificateValidityTest.refusesAKeyOnACurveThatNoHandshakeSupports |
| [tools-10](tools-10.md) | E | fixed | ClientCommandsTest.triesTheNextMonitorIfOneLacksTheViewOrTheToken |
| [tools-11](tools-11.md) | E | fixed | FindingPlannerTest.opensNoFindingFromAReadDuringAPause, ThrottleEndpointTest.keepsAPauseThroughARestartUntilItIsLifted |
| [tools-12](postgresql-8.md) | C | fixed | SourceEventTest.releasesFeedOfIdleReaderAtShutdown |
| [tools-13](tools-13.md) | E | fixed | ConfigWatcherTest.loadsTheFileAgainAfterItsModeChanges |
| [K1](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [K2](K2.md) | A | fixed | AmbiguousLagTest.takesAKeyForUndecidableWhoseSupersededTombstoneWasRemoved |
| [K3](K3.md) | A | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K4](K4.md) | A | fixed | UnclaimedCopyTest.callsASkipOverdueThatNoLaterWritePasses, ExplainTest.explainsNoLostRecordAsLateWithANewGapTable |
| [K5](K5.md) | A | fixed | UnclaimedCopyTest.callsASkipOverdueThatNoLaterWritePasses |
| [K6](K6.md) | A | open; no fix is possible for a reader of files | UnloggedChangeTest.failsOnceStatisticsShowATrailingWriteWithoutWal, UnloggedChangeTest.reflectsATrailingWriteWithoutWalAfterItsFlush; expected to fail: UnloggedChangeTest.reflectsATrailingWriteWithoutWalBeforeItsFlush |
| [K7](K7.md) | A | superseded by L23; this entry covers only a part | RecoveryTest.readsWalBehindDamageThatResemblesItsEnd |
| [K8](K8.md) | A | fixed | KafkaLogFilesTest.reportsFlippedBitInOverwrittenRecord, KafkaLogFilesTest.reportsLostBatchWithoutLiveRecordUntilRepair |
| [K9](K9.md) | A | superseded by L19; this entry covers only a part | ScrubCoverageTest.findsDamagedFileWhosePageIsCached, KafkaLogFilesTest.findsDamageInEitherDiskOrCache, PageCacheTest.omitsEntriesThatAreDamagedOnEitherSide, ScrubberTest.requestsReopenOfFileThatDiffersOnlyInPageCache |
| [K10](K10.md) | A | superseded by L19 and L20; this entry covers only a part | TermCheckTest.findsTextWhoseTermsAnEarlierAnalyzerHasWritten, ScrubCoverageTest.findsRowThatAnIndexLacks |
| [K11](postgresql-2.md) | A | fixed | SourceScrubVerdictTest.reportsFailingSourceScrubAndStillFindsLoss |
| [K12](K12.md) | A | not a bug | none |
| [K13](K13.md) | A | fixed | EvidenceClockTest.addsEachSuspensionToTheAgeOfEarlierEvidenceOnly |
| [K14](core-1.md) | A | fixed | RetainedScopeTest.confirmsARecordThatReturnsAfterItsDeleteLeftTheHistory |
| [K15](K15.md) | A | superseded by scale-r7-1; this entry covers only a part | SimulationTest.keepsEveryInvariant (`P1_VERIFIED_POSITION_IS_CORRECT`) |
| [K16](K16.md) | A | fixed | OperatorRequestTest.confirmsNoNoteThatOneOldDiskCouldLose, UnwitnessedEntryTest.opensAFindingOnlyIfEveryMonitorKnowsOfIt, RecoveryRuleTest.trustsNoWitnessWhoMissedAnEntryThatWasAnnouncedToTheMonitors |
| [K17](K17.md) | A | fixed for open findings; closed ones are lost with every disk that held them (exception 7) | TotalLossTest.keepsANoteWithoutABackup, FindingOwnershipTest.returnsWithItsIdTimeAndNotesAfterTheLossOfEveryMonitorDisk, FindingOwnershipTest.regainsTheNotesThatARestoredBackupLacks |
| [K18](operator-4.md) | A | fixed | StoredFormatTest.writesVersionsThatEarlierReleasesRefuse |
| [K19](K19.md) | A | fixed | FindingOwnershipTest.narrowsAnUnlistedFindingOfALostTableToItsUnrepairedKeys, FindingOwnershipTest.mergesAFindingIntoAnOlderOneThatOwnsItsKey |
| [K20](K2.md) | B | fixed | AmbiguousLagTest.takesAKeyForUndecidableWhoseSupersededTombstoneWasRemoved |
| [K21](K21.md) | B | open, partly fixed: fixed where a search of a Kafka topic finds the version; open for PostgreSQL, MySQL and joined views | ReplaySearchTest, RetainedLogReaderTest, SimulationTest.tellsReplaysOfALogFromDamage, CopyWithoutWatermarkTest; expected to fail: IndistinguishableHistoriesTest.confirmsNoReplayOfAVersionFromBeforeTheHistory, confirmsAForeignRecordThatClaimsAPositionFromBeforeTheHistory, SimulationTest.failsToTellDamageFromAReplay |
| [K22](K22.md) | B | impossible to fix while the applier writes nothing; fixed once it does | CopyWithoutWatermarkTest.retractsWatermarkThatABackfillByHandHasMovedAheadOfTheApplier; UnclaimedCopyTest.infersNoProgressFromTheRepairOfDamagedRecords; expected to fail: SimulationTest.failsForALateKeyBelowAnInferredWatermark, InferenceLimitTest |
| [K23](K23.md) | B | superseded by L27; this entry covers only a part | ReplicatedTopicTest.findsHiddenBatchWithoutFollowerOrNewTimestamp, ReplicatedTopicTest.findsHiddenBatchAfterClockStep |
| [K24](K24.md) | B | fixed | ForgottenDeleteTest, SharedCopyAgentTest.remembersDeleteThatEndsVersionOfAnotherAgent, DeleteSweeperTest.keepsOnlyTheDeleteOfAnEarlierLiveVersion, MovedKeyTest.remembersDeleteInAnotherShardWithoutHistoryOrDisk |
| [K25](K25.md) | B | open, partly fixed; impossible if no source agent was running when the two records were written | MovedKeyTest.prefersObservedOrderToSkewedTimestamps, MovedKeyTest.makesOnlyKeyOfUnknownOrderUndecidable, MovedKeyTest.confirmsNoGapOfSkewedEntriesThatArriveTogether; expected to fail: CommitOrderTest.doubtsSkewedTimestampsOfEntriesThatNoAgentSawArrive |
| [K26](K26.md) | B | fixed | RocksDbConnectorTest.takesNoStoredPositionAsProofOfEarlierWrites |
| [K27](K27.md) | B | impossible to fix | IndistinguishableHistoriesTest.confirmsNoEntryThatAWorkerStillHolds (expected to fail) |
| [K28](K28.md) | B | impossible to fix; it is the sixth exception | IndistinguishableHistoriesTest.confirmsNoLateVersionOfARowThatChangedBackBeforeTheSnapshot (expected to fail) |
| [K29](K29.md) | B | fixed | UncertainCopyTest.confirmsNoEntryAtAWatermarkOfUndeclaredMeaning, DefaultSettingsTest.namesWatermarkValueForASkipAtAnUndeclaredWatermark |
| [K30](K30.md) | B | fixed | UnnoticedTruncationTest.takesNewEntriesBelowTheOldWatermarkForLag |
| [K31](K31.md) | B | fixed | RefreshTest.claimsNoUnlistedWriteThatFollowsRefreshWithinOneRound |
| [K32](K32.md) | B | not a bug | none |
| [K33](K33.md) | B | fixed | LuceneContractTest.newReaderFindsEarlierFlippedBit, DamagedSegmentTest.namesNoDocumentByTheFooterChecksumAlone, KafkaLogFilesTest.namesNoIntactRecordWithoutAnotherReplica, KafkaPipelineTest.namesNoIntactRecordWhenSeveralFlipsImitateOne, KafkaLogFilesTest.namesDamagedRecordIfItsFlipsImitateOneInAnotherKey |
| [K34](K34.md) | B | open; a review disputes the earlier status: not a bug, the upgrade of agents from 6105ff6 is withdrawn | StoredFormatTest |
| [K35](K35.md) | C | fixed | HiddenVersionTest.confirmsInTimeAGapWhoseContentChangesDuringAHole; SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K36](K36.md) | C | fixed | UnclaimedCopyTest.confirmsALossFromABackupWithFewerRoundsThanTheNewTable, VerdictTest.asksForAllReportsAgainIfItDroppedOneBeforeTheAssignment, SimulationTest.keepsEveryInvariantForEarlierFailures, FullTableLossTest |
| [K37](K37.md) | C | impossible to fix | IndistinguishableHistoriesTest.confirmsALossAfterEveryGapTableWasLost (expected to fail) |
| [K38](K38.md) | C | not a bug, the upgrade of agents from 6105ff6 is withdrawn | ProtocolVersionTest.refusesANodeThatStatesNoVersion |
| [K39](K39.md) | C | open; a review disputes the earlier status: not a bug, the upgrade of agents from 6105ff6 is withdrawn | StoredFormatTest |
| [K40](K40.md) | C | fixed | FindingOwnershipTest.closesARepairedRangeOfALostTableBesideAnUndecidedKey |
| [K41](K41.md) | C | open, the record was not kept; not reproduced | none: no cause or trigger is known |
| [K42](K42.md) | C | open, seen again with the event loops | `floods.yaml` on one core; no expected failure, since it depends on CPU time |
| [K43](K43.md) | C | open, not rerun on one core; no fix tried | `network-faults.yaml` and `bit-flips.yaml` on one core; no expected failure, since it depends on CPU time |
| [K44](K44.md) | C | fixed | LaggingCopyTest.blamesNoDelayOfSlowSourceOnTheCopy |
| [K45](K45.md) | C | open, the scrub makes up for a scan of up to 44 s, and the other shards of RocksDB and PostgreSQL are audited during it; the whole shard is still scanned | ScrubTest.rereadsOnlyTheEntriesNearADamagedBlock; BackgroundScanTest and SlowTableScanTest for the other shards |
| [K46](K46.md) | C | not a bug | ScrubScheduleTest.advisesLongerPeriodIfStoreIsTooSlow |
| [K47](K47.md) | C | impossible to fix | IndistinguishableHistoriesTest.confirmsASkipInAnIdleStoreThatMayHideWrites (expected to fail) |
| [K48](K48.md) | C | fixed | GapFloodTest.confirmsALossWhileTrailingKeysFillTheTableAndItsSample, GapFloodTest.confirmsALossAboveCompactedEntriesThatOnlyNarrowingShows |
| [K49](core-13.md) | C | fixed | LargeBackupTest.prefersItsFileToANewerBackup |
| [K50](K50.md) | C | impossible to fix; the answer is `UNKNOWN` | IndistinguishableHistoriesTest.callsDamageBehindTheSnapshotUndecidableUntilTheWatermarkReachesIt; expected to fail: IndistinguishableHistoriesTest.confirmsDamageInACopyThatIsBehindTheSnapshot |
| [K51](K51.md) | C | open, not reproduced; no fix tried | generated scenario 113 on busy cores; no expected failure, since it depends on CPU time |
| [K52](K52.md) | A | fixed | LaggingCopyTest.callsNoStoppedCopyCaughtUpAfterClockStepsBackDuringDowntime; SourceShardCodecTest.boundsCommitAgesByMonotonicClockIfWallClockSteppedBack; SourceShardCodecTest.boundsCommitAgesIfWallClockSteppedBackAcrossReboot |
| [K53](K53.md) | C | fixed | TtlTest.callsWrongContentOfAnExpiredRecordCorruptWhileItsHistoryIsKept |
| [K54](K54.md) | A | fixed | NoteDurabilityTest.mergesTheFindingsOfAnOldLogThatReplacesANewOne, TotalLossTest.keepsItsLogIfDisksWithAFutureTermReturnAfterARestartOfEveryNode, TotalLossTest.keepsItsLogIfOutrankingDisksReturnOnAMajority, RecoveryRuleTest.suspectsALossIfAStartingLogOutranksTheLeader, TotalLossTest.mergesOutrankedLogAfterARestartOfEveryNode |
| [K55](operator-7.md) | D | fixed | StorageRepairTest.appendsAgainAfterTheEndOfAFileIsDamaged |
| [K56](K56.md) | D | fixed | DeadConnectionTest.electsALeaderAfterTheConnectionsOfBothVotersWentSilent |
| [K57](K57.md) | D | fixed | FatalErrorHandlerTest.stopsAProcessWhoseHeapStaysExhausted |
| [takeover-1](takeover-1.md) | A | fixed | CompactedLogTest.keepsRemovedTombstoneUndecidableAcrossFailover |
| [logs-5](logs-5.md) | B | fixed | SharedPositionTest.confirmsNoPendingInsertOfTruncatedKeyUnderStoredWatermark |
| [K58](K58.md) | D | fixed | KeyIndexTest.freesReplacedNamesWithoutGarbageCollection |
| [K59](K59.md) | D | open | ServerSafetyTest.warnsOfToastValuesThatEvictSharedBuffers; ServerSafetyTest.keepsToastValuesOutOfSharedBuffers (expected to fail) |
| [K60](postgresql-9.md) | D | fixed | SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster |
| [K61](K61.md) | D | fixed | PacedReadTest.keepsTheBudgetWhileTheServerWritesMoreWalThanTheSlotMayRetain, keepsTheBudgetWhileTheTablesOwnChangesExceedTheWalLimit |
| [K62](K62.md) | D | open; a review disputes the earlier status: not a bug, a stated limit; fixed for a throttled RocksDB reader | MergedSegmentTest.holdsNoDeletedFileBetweenReads |
| [K63](K63.md) | D | fixed | HistoryTrimmerTest.releasesHistoryOfSilentCopyOnlyAfterSizeLimitHasPassedIt |
| [K64](K64.md) | D | fixed | CertificateValidityTest.refusesARemovedMonitorOnItsOpenConnection |
| [K65](K65.md) | D | open; requests without a valid token have no rate limit | OperatorRequestTest.letsAnotherLocalUserReadButNotOperateIfTheFileHasNoSecurity, SocketOwnersTest; no expected failure, since a rate depends on timing |
| [K66](K66.md) | D | open, only on one host without `security`; fixed for every other cluster | ConfigLoaderTest.requiresHashSeedWithSecurityAndNamesTheOneThatKeepsTheState; expected to fail: ConfigLoaderTest.givesTwoInstallationsWithOneNameDifferentHashSeeds |
| [K67](K67.md) | E | open, partly fixed; no run is within the limit yet | none in CI, which cannot time writes; `catchup testbed latency` shows it on an idle machine |
| [K68](K67.md) | E | open, partly fixed; no run is within the limit yet | none in CI, which cannot time writes; `catchup testbed latency` shows it on an idle machine |
| [K69](K67.md) | E | open, partly fixed; no run is within the limit yet | none in CI, which cannot time writes; `catchup testbed latency` shows it on an idle machine |
| [clients-24](clients-24.md) | C | fixed | UnresolvedPathTest.acceptsFieldThatOnlyShardOfOtherAgentsHas |
| [clients-25](clients-25.md) | E | fixed | ScrapeIsolationTest.servesMetricsWhileTheQueueOfListsIsFull |
| [K70](K70.md) | E | fixed | FindingOwnershipTest.passesNoNoteToAnotherKeyInsideTheRangeOfALostTable |
| [K71](K71.md) | E | fixed | RecheckTest.namesSuccessorOfMergedFinding |
| [K72](K72.md) | E | open, partly fixed | `ledgerfield-failures.yaml`; no expected failure, since it depends on CPU time |
| [K73](K73.md) | E | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K74](K73.md) | E | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K75](K73.md) | E | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K76](K76.md) | E | open, seen again; no fix tried | ScenarioIT on an overloaded machine; no expected failure, since it depends on CPU time |
| [K77](K77.md) | E | fixed | AmbiguousLagTest.takesAKeyForUndecidableWhoseSupersededTombstoneWasRemoved |
| [K78](K78.md) | E | fixed | SnapshotFindingTest.keepsKindsAndPositionsOfFindings, ConcurrentWriterTest.matchesTheOracleAcrossRotationsScansAndKills |
| [K79](K79.md) | C | fixed | SourceSnapshotTest.keepsKindsAndPositionsOfUnconfirmedGaps, keepsKindsAndPositionsOfFindings |
| [K80](K80.md) | E | fixed | CheckerTest.rejectsFindingOfIntactKeyAfterBitFlipInAnotherKey |
| [K81](K81.md) | E | fixed | CheckerTest.rejectsFindingOfWrongKind, rejectsDefectiveAuditorForExactlyTheExpectedRules |
| [K82](K82.md) | E | fixed | `testing/independent-check/plant.py`, on a recorded run |
| [K83](K83.md) | E | open, 7 of the latest 12 runs were clean, and neither of two on starved cores | `testing/independent-check`, seeds 3001 to 3003; no expected failure, since this is missing coverage |
| [K84](K84.md) | E | open, only `standby.yaml` was added to ScenarioIT | ScenarioIT.passesScenario; no expected failure, since this is missing coverage |
| [K85](K85.md) | E | not a bug: a stated limit, since both source agents have failed | TransferRequestTest.stopsWaitingAfterSecondUnansweredCall |
| [K86](K86.md) | E | superseded by L38; this entry covers only a part | BacklogReadTest.chargesHeadersToReadBudget |
| [K87](K87.md) | E | fixed | TrimmedCopyTest, KafkaPipelineTest.auditsReplicaThatRetentionHasTrimmed, KafkaPipelineTest.findsLostSegmentAfterTrimmedOneUntilRetentionPassesIt, KafkaPipelineTest.findsLostFirstSegmentThatIsTooYoungForRetention |
| [K88](K88.md) | E | not a bug | KafkaSourceTest.stopsAtBatchWithFlippedBaseOffset |
| [K89](K89.md) | E | not a bug | DebeziumTopicTest.failsEveryShardAfterTruncationWithoutLsn |
| [K90](K90.md) | E | not a bug | ReportedSinkCases.namesColumnThatVolatileDefaultFilled |
| [K91](K91.md) | E | superseded by L38; this entry covers only a part | SourceScrubScheduleTest.derivesPeriodThatTheBudgetKeeps, ScrubScheduleTest.advisesHigherRateOnlyIfLimitDelaysScrub |
| [K92](K45.md) | E | open, the scrub makes up for a scan of up to 44 s, and the other shards of RocksDB and PostgreSQL are audited during it; the whole shard is still scanned | ScrubTest.rereadsOnlyTheEntriesNearADamagedBlock; BackgroundScanTest and SlowTableScanTest for the other shards |
| [K93](K93.md) | E | not a bug | WriterSettingsTest.refusesAnotherComparator, WriterSettingsTest.refusesPlainTables, RocksDbConnectorTest.refusesBlobFiles |
| [K94](K94.md) | E | fixed | DamagedSegmentTest.auditsOtherSegmentsDespiteUnattributedDamage, DamagedSegmentTest.showsNoRepairWhenFurtherDamageDefeatsTheAttribution |
| [K95](K95.md) | E | impossible to fix | IndistinguishableHistoriesTest.callsTotalDamageAtTheInstallationCorrupt (expected to fail) |
| [K96](K96.md) | E | fixed for a key update; the rest are stated limits | PostgresSourceTest.completesToastValueThatWasReplacedAfterKeyUpdate |
| [K97](K97.md) | E | not a bug | RecoveryTest.withholdsTheViewShardsOfAnAbsentAgentWhenEveryDiskLostTheirFindings |
| [K98](K98.md) | E | fixed | SourceEventTest.readsBytesThatAreNoUtf8 |
| [K99](K99.md) | E | fixed | `RestartedCopyAgentTest`; `overlapping-faults.yaml` |
| [record-15](record-15.md) | C | fixed | ExplainedGapTest.statesTheAgeOfThePendingWriteAsTheLagOfAYoungGap, callsNoGapLateThatANewTableFoundAtFirst |
| [record-16](record-16.md) | C | not a bug | PendingWatermarksTest.withholdsWatermarkUntilItsWritesAreVisible |
| [web-1](web-1.md) | D | fixed | ScenarioIT.printsThreeAnswersInDemo |
| [web-2](web-2.md) | C | fixed | WebUiScreensTest.blamesOnlyTheLinkThatFailedForUnknownKey |
| [web-3](web-2.md) | C | fixed | WebUiScreensTest.blamesOnlyTheLinkThatFailedForUnknownKey |
| [web-4](web-4.md) | A | fixed | WebUiScreensTest.marksRecordOutdatedWithinMaxVerdictAge |
| [web-5](web-5.md) | C | fixed | WebUiScreensTest.keepsDraftOfClosedFindingAndDropsFilterOfLeftPage |
| [web-6](web-6.md) | C | fixed | VerdictTest.keepsAgeOfFailureAcrossRestartOfCopyAgent, LagOnsetTest.keepsOnsetOfLagAcrossRestart, IncidentPagesTest |
| [web-7](web-5.md) | E | fixed | WebUiScreensTest.keepsDraftOfClosedFindingAndDropsFilterOfLeftPage |
| [web-8](web-8.md) | E | fixed | IncidentsTest.listsOnlyFindingsAndViewShardsOfOneIncident, WebUiTest.filtersAndPagesThroughManyViewShardsAndFindings, IncidentPagesTest.listsOneOfTwoOutagesAlsoAfterARestartOfTheAgent |
| [postgresql-28](postgresql-28.md) | B | fixed | DurableSlotTest.statesNoHeadFromLostCommitsAfterRestore |
| [postgresql-29](postgresql-29.md) | B | fixed | HostSelectionTest.keepsSlotAndHistoryOfPrimaryThatTakesWritesAfterPromotion |
| [indexes-27](indexes-27.md) | A | fixed | ServedIndexTest.refusesLiveDocumentOfShardThatTheSourceLacks |
| [indexes-28](indexes-28.md) | A | fixed | RecoveryTest.reflectsSingleDeleteThatWasFlushedBeforeFirstRead, SingleDeleteTest, fault case rocksdb-unread-single-delete |
| [agent-1](agent-1.md) | D | fixed | PeriodicThreadTest.continuesAfterStepSetsInterruptFlagOrIsInterrupted |
| [api-12](api-12.md) | E | fixed | ResponseBudgetTest.refusesPostOnlyBeforeItRuns |
| [api-13](api-6.md) | A | fixed | ShardedSourceTest.normalizesKeyWithoutReadingTablesWhoseKeysHaveOneTextForm, ExplainTest.searchesConvertedKeyAlsoIfAnotherShardHasTypedText |
| [simulation-1](simulation-1.md) | A | fixed | FindingOwnershipTest.keepsAKeyInItsPresentFindingWhenAnOldDiskHasItInAClosedOne |
| [simulation-2](simulation-2.md) | C | fixed | HistoryTrimmerTest.keepsHistoryForCopyWithoutReportUntilSizeLimit |
| [simulation-3](simulation-3.md) | C | fixed | RepairProofTest.takesARemovalAfterASnapshotForARepairOnlyIfTheRecordOutlastedIt, UnclaimedCopyTest.movesAFindingToTheEntryOfItsKeyInANewHistoryThatTheCopyIsBehind |
| [snapshot-1](snapshot-1.md) | B | open; a fix has failed. Impossible to fix from what the agents read; it is the sixth exception | IdleShardTest.confirmsNoDeleteThatWasUndoneBelowTheSnapshot, IdleShardTest.confirmsACorruptRecordWithoutAPosition (both expected to fail) |
| [simulation-4](simulation-4.md) | C | fixed | SimulationTest.closesFindingsByTheirKeys |
| [simulation-5](simulation-5.md) | C | fixed | HiddenVersionTest.namesAnEntryBeforeAHoleOnlyIfItsContentIsStillDue; SimulationTest.keepsEveryInvariantForEarlierFailures |
| [simulation-6](simulation-6.md) | B | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures (seeds 729951, 789902, 790235) |
| [simulation-7](simulation-7.md) | C | fixed | FindingOwnershipTest.keepsTheKeysThatAnOldDiskLacks, SimulationTest |
| [simulation-8](simulation-8.md) | E | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [simulation-9](simulation-9.md) | C | fixed | SimulationTest.closesFindingsByTheirKeys |
| [clock-1](clock-1.md) | E | fixed | VerdictTest.keepsDateOfEvidenceWhenAgentsClockStepsForward; for a monitor's clock only `node-faults.yaml` |
| [operations-8](operations-8.md) | C | fixed | RepairScriptTest.resendsToastValues |
| [scale-1](scale-1.md) | C | open while the monitors share a saturated disk | `ledgerfield.yaml`; no expected failure, since it depends on CPU and disk time |
| [L10](L10.md) | D | fixed | the cases `repair-cut-off-from-subscriber` and `repair-cut-off-from-replica`; the durations are a benchmark |
| [L11](L11.md) | E | fixed | GracePeriodTest |
| [L12](L12.md) | E | open | none yet |
| [L13](L13.md) | E | fixed | fault case `fenced-primary` |
| [L14](L14.md) | E | open | none yet |
| [L16](L16.md) | A | fixed | `MysqlRepairTest.keepsTheValuesOfUnwrittenColumns` |
| [L17](L17.md) | A | fixed | `VerifyTypesTest.refusesUnindexedRowOfLargeTable`, `ProjectionSamplerTest.countsExtraRecordUnlessItsDeleteMayBeLate` |
| [L18](L18.md) | A | open, partly fixed | MysqlContinuityTest.findsUnloggedWritesToQuietTableLongBeforeItsScrub, findsUnloggedWriteToBusyTableLongBeforeItsScrub and statesStartOfLastCompleteRead, SourceScrubPeriodTest, ScrubCoverageTest.statesInTheVerdictWhatIsChecked; MysqlContinuityTest.statesNoHealthyHeadAfterUnloggedWriteToBusyTable (expected to fail) |
| [L19](L19.md) | A | open, partly fixed | ScrubCoverageTest.findsRowThatAnIndexLacksWithoutGrants, reachesLastRowOfSecondaryIndexWithoutGrants and keepsMissOfIndexAcrossRestartOfAgent, IndexLookupTest, IndexRotationTest, SecondaryIndexTest; expected to fail: ScrubCoverageTest.findsRowThatAnIndexOnUserFunctionLacksWithoutGrants |
| [L2](L2.md) | A | open | the fault cases `damaged-hot-keys` and `replaced-subscriber`, with their variants; HotKeyTest; the randomized connector contracts |
| [L20](L20.md) | A | open, partly fixed | TermCheckTest.reachesEveryDocumentAcrossScrubsAndRestarts; expected to fail: TermCheckTest.findsTermInExcess |
| [L21](L21.md) | A | open, partly fixed | RetentionLimitTest |
| [L22](L22.md) | A | fixed | NoteDurabilityTest.keepsEachNoteUnlessEveryDiskThatHeldItIsLost |
| [L23](L23.md) | A | open, partly fixed | WalEndTest.reportsDamageUntilFlush; expected to fail: WalEndTest.reportsErasedHeaderInRecycledFile |
| [L24](L24.md) | A | open, partly fixed | StalledMetadataTest.statesNoHeadOfFormerLeader, LeaderProofTest, MetadataProgressTest; no expected failure, since the rest depends on timing |
| [L25](L25.md) | A | open, partly fixed; the rest is impossible to fix | `BusyCountTest`, `JoinSimulationTest.findsWrongCountOfABusyGroupAndClosesItsFindingAfterARecount` |
| [L26](L26.md) | A | fixed | AbortIndexTest, BrokerAbortIndexTest, TransactionTest.statesNoHeadWhileLeadersAbortIndexIsDamaged |
| [L27](L27.md) | B | open; no fix is possible without hiding a true loss | expected to fail: ReplicatedTopicTest.findsHiddenBatchOfTrimmedLogWithoutFollower |
| [L28](L28.md) | B | fixed | AmbiguousSinkTest, TopicVerdictTest.expectsRemovalOfRowThatFlattenedEventMarksAsDeleted |
| [L29](L29.md) | B | open, partly fixed | SemanticTextTest, AmbiguousSinkTest; expected to fail: AmbiguousSinkTest.blamesNoSinkIfRenamedTableHasOnlyHadInserts |
| [L3](L3.md) | B | open, probably fixed | StalledMetadataTest.statesNoHeadOfFormerLeader, MetadataProgressTest.takesOffsetAsAppliedOnlyOnceBrokerStatesAnother |
| [L30](L30.md) | B | open, partly fixed | HiddenVersionTest, LaggingCopyTest.callsKeyThatTrailsBehindACutHistoryUndecidable |
| [L31](L31.md) | C | fixed | `FanOutAgeTest` |
| [L32](L32.md) | C | fixed | GtidWatermarkTest.readsOrderOfTransactionsThatPrecedeItsStart |
| [L33](L33.md) | C | open; no fix is possible without a false `MISSING` | KafkaPipelineTest.findsFirstSegmentThatWasLostWhileAgentAndBrokerWereDown (expected to fail) |
| [L34](L34.md) | C | open | UnwitnessedEntryTest.opensAFindingOnlyIfEveryMonitorKnowsOfIt shows the wait; no expected failure, since it would contradict that test |
| [L35](L35.md) | C | fixed | LaggingCopyTest.understatesNoLagByTheDelayOfAReply |
| [L36](L36.md) | D | open; the server permits no fix that keeps P5 | ServerSafetyTest.readsSourceWithoutReplicationAttribute (expected to fail) |
| [L37](L37.md) | D | open, partly fixed | StalledMetadataTest.sendsControllerNothingWhileAllReplicasAnswer, CheckBackoffTest |
| [L38](L38.md) | E | open | none; it depends on the speed of the machine |
| [L39](L39.md) | E | open | none yet |
| [L4](L4.md) | B | fixed | DroppedRecordTest |
| [L5](L5.md) | C | impossible to fix; the answer is `UNKNOWN` | DroppedRecordTest.cannotTellAStalledStreamFromDamageToAChangedRecord; expected to fail: DroppedRecordTest.confirmsDamageToAChangedRecord |
| [L6](L6.md) | C | open | none yet |
| [L7](L7.md) | C | open | none yet |
| [L8](L8.md) | D | open | none yet |
| [L9](L9.md) | D | not a bug | the fault case `upgraded-leader-after-disk-loss` |
| [agent-r4-1](agent-r4-1.md) | A | fixed | LivenessProbeTest.blamesNoStoreBeforeFirstProbe; `single-nodes.yaml` |
| [assumptions-1](assumptions-1.md) | A | fixed | ReplacedStoreTest.reflectsLostWalOfWriterThatReusesItsManifest |
| [assumptions-2](assumptions-2.md) | A | fixed | BatchClientTest.acceptsOnlyErrorsOfControllerAsContact |
| [assumptions-3](assumptions-3.md) | A | fixed | SnapshotTest.installsNoSnapshotWhileLogWritesAreQueued, RecoveryRuleTest.floorRefusesWhatTheLostDiskWouldHaveRefused |
| [assumptions-4](assumptions-4.md) | B | fixed | RefreshTest.waitsForRefreshesIfTheServerRewritesNoEmptyRange |
| [assumptions-5](assumptions-5.md) | A | fixed | StalledMetadataTest.statesNoHeadOfFormerLeader, UnresponsiveBrokerTest.leavesLeaderThatHasLostController |
| [assumptions-6](assumptions-6.md) | C | fixed | ResumptionTest.tellsKnownAttachmentFromRepeatedOneWhateverItsTransactionId |
| [backlog-r9-1](backlog-r9-1.md) | C | open; found by reading | none that fails; BacklogPacerTest shows the pace |
| [checkpoints-r6-1](checkpoints-r6-1.md) | E | fixed | `CheckpointDirectoryTest.repeatsInterruptedWriteAtOnce` |
| [clients-r10-1](clients-r10-1.md) | A | fixed | `TermCheckTest.findsDocumentFromBeforeCopyTo`, `TermCheckTest.acceptsIntactTargetOfCopyTo` |
| [clients-r10-2](clients-r10-2.md) | C | fixed | `SecondaryIndexTest.acceptsIndexThatWasWrittenInAnotherTimeZone` |
| [clients-r10-3](clients-r10-3.md) | A | fixed | `MysqlRepairTest.refusesIndexThatDependsOnTheTimeZone` |
| [clients-r10-4](clients-r10-4.md) | D | fixed | `PostgresRepairTest.refusesCopyOfPartialPublication`, `MysqlRepairTest.repairsOnlyTableThatTheFiltersApply` |
| [clients-r10-5](clients-r10-5.md) | B | fixed | `TermCheckTest.acceptsEmptyValueOfNormalizedWildcard` |
| [clients-r10-6](clients-r10-6.md) | B | fixed | `SchemaStructureTest.decodesJsonSchema`, `RegistryFormatTest.findsTypeAndDefaultInEachStructureOfJsonSchema` |
| [clients-r10-7](clients-r10-7.md) | B | open, partly fixed | `SchemaStructureTest.decodesAvroByLogicalAndBaseType` |
| [clients-r10-8](clients-r10-8.md) | C | fixed | `DelayedReplicaRepairTest` |
| [clients-r7-1](clients-r7-1.md) | A | fixed | NamedTablesTest.waitsForCommitThatIsNotFlushedYet |
| [clients-r7-10](clients-r7-10.md) | A | fixed | `PostgresRepairTest.refusesSourceFromBaseBackup` |
| [clients-r7-11](clients-r7-11.md) | A | fixed | `RandomizedRepairTest` of both connectors, `PostgresRepairTest.keepsRowsThatTriggerHasRewritten` |
| [clients-r7-12](clients-r7-12.md) | A | fixed | `RandomizedRepairTest`, `PostgresRepairTest.changesNoMoreEqualRowsThanTheFindingCounts` |
| [clients-r7-13](clients-r7-13.md) | B | fixed | `RowFormTest`, `VerifyCoverageTest.comparesKeyOfUnscaledNumberByValue`, `MysqlVerifyTest.comparesColumnsOfOtherCaseAndTypeByValue` |
| [tables-r7-7](clients-r7-13.md) | B | fixed | `RowFormTest`, `VerifyCoverageTest.comparesKeyOfUnscaledNumberByValue`, `MysqlVerifyTest.comparesColumnsOfOtherCaseAndTypeByValue` |
| [clients-r7-14](clients-r7-14.md) | E | fixed | `VerifyCoverageTest.namesPatternThatMatchesNoTable` |
| [clients-r7-15](clients-r7-15.md) | E | fixed | the case, in `quick.txt` |
| [clients-r7-16](clients-r7-16.md) | A | fixed | `MysqlVerifyTest.namesWhatTheUserCannotSee` |
| [clients-r7-17](clients-r7-17.md) | D | fixed | `TableSetupTest` |
| [tables-r7-21](clients-r7-17.md) | D | fixed | `TableSetupTest` |
| [clients-r7-18](clients-r7-18.md) | D | fixed | `PostgresRepairTest.commitsWithoutTheSubscribersSynchronousStandby` |
| [clients-r7-2](clients-r7-2.md) | A | fixed | `VerifyCoverageTest.listsChildTableThatNoAncestorCovers` |
| [tables-r7-1](clients-r7-2.md) | A | fixed | `VerifyCoverageTest.listsChildTableThatNoAncestorCovers` |
| [clients-r7-3](clients-r7-3.md) | A | fixed | `VerifyCoverageTest.refusesGeneratedColumnThatTheLogOmitsAndTheCopyHasOtherwise`, `MysqlVerifyTest.refusesVirtualColumnWithAnotherExpression` |
| [clients-r7-4](clients-r7-4.md) | A | fixed | `RepairCommandTest.failsWithoutFindingsUnlessTheSelectionIsVerified` |
| [clients-r7-5](clients-r7-5.md) | D | fixed | `MysqlRepairTest.waitsForTheApplierUnderNoLockThatItNeeds`, `releasesLocksWhileTheApplierIsBlocked` |
| [review7-4](clients-r7-5.md) | D | fixed | `MysqlRepairTest.waitsForTheApplierUnderNoLockThatItNeeds`, `releasesLocksWhileTheApplierIsBlocked` |
| [clients-r7-6](clients-r7-6.md) | D | fixed | `ShardWatchTest`, `MysqlScanTest` |
| [review7-8](clients-r7-6.md) | D | fixed | `ShardWatchTest`, `MysqlScanTest` |
| [clients-r7-7](clients-r7-7.md) | E | fixed | `PostgresRepairTest.repairsRowThatForeignKeysLock` |
| [clients-r7-8](clients-r7-8.md) | D | fixed | its cases, in `quick.txt` |
| [clients-r7-9](clients-r7-9.md) | A | fixed | LinkedRowTest; NamedTablesTest.movesFindingAndNoteToNewKeyOfLostRow; VerifyCommandTest.findsLostRowsThatAlwaysHaveAnotherKey |
| [tables-r7-9](clients-r7-9.md) | A | fixed | LinkedRowTest; NamedTablesTest.movesFindingAndNoteToNewKeyOfLostRow; VerifyCommandTest.findsLostRowsThatAlwaysHaveAnotherKey |
| [tables-r7-22](clients-r7-9.md) | A | fixed | LinkedRowTest; NamedTablesTest.movesFindingAndNoteToNewKeyOfLostRow; VerifyCommandTest.findsLostRowsThatAlwaysHaveAnotherKey |
| [connectors-r8-1](connectors-r8-1.md) | D | fixed | `RepairRaceTest.commitsNothingOnceTheSubscriptionHasLeftTheSource` |
| [connectors-r8-10](connectors-r8-10.md) | A | fixed | `TableShapeVerdictTest.refusesCopyWithKeyOfItsOwn` |
| [connectors-r8-2](connectors-r8-2.md) | A | fixed | MysqlContinuityTest.followsAddressThatMovesWhileTheFormerServerStaysUp |
| [connectors-r8-3](connectors-r8-3.md) | A | fixed | `ColumnComparisonTest.refusesKeyOfTheCopysOwn` |
| [connectors-r8-4](connectors-r8-4.md) | B | fixed | `ColumnComparisonTest.givesValueTheFormOfTheSource` |
| [connectors-r8-5](connectors-r8-5.md) | B | fixed | `RowFormTest`, `MysqlVerifyTest.comparesColumnsOfOtherCaseAndTypeByValue` |
| [connectors-r8-6](connectors-r8-6.md) | A | fixed | `MysqlRepairTest.revertsNoWriteOfPromotedReplica` |
| [connectors-r8-7](connectors-r8-7.md) | A | fixed | `RepairRaceTest.commitsNothingOnceTheCopyAcceptsWrites`, `revertsNoWriteOfAnotherClientDuringTheRun` |
| [connectors-r8-8](connectors-r8-8.md) | B | fixed | `WatermarkOriginTest` |
| [connectors-r8-9](connectors-r8-9.md) | B | fixed | `ColumnComparisonTest.givesValueTheFormOfTheSource` |
| [copyloop-r4-1](copyloop-r4-1.md) | C | fixed | HistoryComparisonTest.redirectsRestartedCopyAgentSoonAfterARedirectInTheMiddleOfASession |
| [core-r3-1](core-r3-1.md) | B | fixed | SharedPositionTest.measuresLagFromFirstOfTruncatedKeysThatAreInsertedAgain |
| [core-r3-2](core-r3-2.md) | C | fixed | RetainedScopeTest.closesAnUnmatchedFindingOfTrimmedKeysOnlyUnderANewConfiguration, keepsTrimmedKeysInTheirFindingWhileNoRecordMatches; AgentTest.statesTheSourcesPresentOptionsBesideThoseUnderWhichAFindingOpened; SimulationTest.closesFindingsByTheirKeys |
| [core-r3-3](core-r3-3.md) | C | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures (seed 12078328) |
| [core-r3-4](core-r3-4.md) | C | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures (seeds 20001779 and 20069862) |
| [core-r3-5](core-r3-5.md) | B | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures (seed 20066516) |
| [core-r3-6](core-r3-6.md) | C | not a bug; the checker was wrong | SimulationTest.closesFindingsByTheirKeys |
| [core-r3-7](core-r3-7.md) | C | not a bug; the checker was wrong | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [core-r7-1](core-r7-1.md) | A | fixed | CommitOrderTest.takesNoTimestampForAnArrival |
| [core-r7-10](core-r7-10.md) | B | fixed | CommitOrderTest.takesNoTimestampForAnArrival |
| [core-r7-11](core-r7-11.md) | B | fixed | NamedTopicsTest.withholdsHeadsWhileListingLacksAPartition |
| [core-r7-2](core-r7-2.md) | A | fixed | KafkaPipelineTest.waitsForCommittedRecordBehindOpenTransaction; TransactionTest.reportsCommittedRecordsBehindOpenTransaction |
| [core-r7-9](core-r7-2.md) | A | fixed | KafkaPipelineTest.waitsForCommittedRecordBehindOpenTransaction; TransactionTest.reportsCommittedRecordsBehindOpenTransaction |
| [core-r7-3](core-r7-3.md) | A | fixed | TransactionTest.reportsCommittedRecordsBehindOpenTransaction |
| [core-r7-4](core-r7-4.md) | B | fixed | the quick case `added-partition-during-rescan` |
| [core-r7-5](core-r7-5.md) | B | fixed | the case |
| [core-r7-6](core-r7-6.md) | D | fixed | `KeyTableOrderTest` |
| [core-r7-7](core-r7-7.md) | D | fixed | `SlowCopyScanTest` |
| [core-r7-8](core-r7-8.md) | E | fixed | `DeleteSweeperTest` |
| [counts-r10-1](counts-r10-1.md) | A | open | the fault cases below |
| [counts-r10-2](counts-r10-2.md) | A | open | the fault case below |
| [counts-r10-3](counts-r10-3.md) | C | open | the fault case below |
| [counts-r10-4](counts-r10-4.md) | A | open | the fault case below |
| [counts-r10-5](counts-r10-5.md) | A | open | the fault case below |
| [counts-r10-6](counts-r10-6.md) | D | open | the fault case below |
| [ddl-r6-1](ddl-r6-1.md) | C | fixed | UnloggedChangeCheckTest.judgesRecordThatMatchedOnAnotherSourceAgentAtThePositionOfTheChange, AuditStreamTest.wakesIdleCallWhenTheHeadPassesAnUnloggedChange |
| [engines-r3-1](engines-r3-1.md) | D | fixed | MappingTest.routesByTheParentOfAJoinField, MappingTest.routesByAnOptionalMemberThatTheMappingDoesNotList |
| [explain-r6-1](explain-r6-1.md) | C | fixed | ExplainedGapTest.callsNoRecordLateThatTheVerdictsGapCoversAndANewTableLacks |
| [faults-r4-1](faults-r4-1.md) | E | fixed | DurableSlotTest.keepsHistoryIfWritesSurroundANewScale, and the fault case `rescaled-copy` |
| [faults-r4-2](faults-r4-2.md) | A | fixed | ListedTablesTest.movesFindingWhenTablesExchangeTheirNames |
| [faults-r4-3](faults-r4-3.md) | E | fixed | NamedTablesTest.changesToPublicationThatHasAddedTable |
| [faults-r4-4](faults-r4-4.md) | D | fixed | SlotCleanerTest.sparesTheHostOfASessionAndThenCountsTheWalThatTheSessionHasSeen; `slot-retained-during-pause` |
| [faults-r4-5](faults-r4-5.md) | C | fixed | MovedKeyTest.reportsRecordThatCameAndWentWhileItsShardWasUnavailable; `cut-loses-removal-shared` |
| [faults-r5-1](faults-r5-1.md) | A | fixed | the fault cases `hidden-topic` and `mysql-hidden-table` |
| [faults-r5-10](faults-r5-10.md) | B | fixed | UnclaimedCopyTest.confirmsAnOverdueRecordThatIsReadHalfWrittenOnlyIfItStaysSo |
| [faults-r5-11](faults-r5-11.md) | C | not a bug; the checker was wrong | `testing/independent-check` with `--seed 5013 --source kafka-compacted --outages mixed --faults dense` |
| [faults-r5-2](faults-r5-2.md) | B | fixed | KafkaPipelineTest.findsLostFirstSegmentUnlessUnseenPolicyExplainsIt |
| [faults-r5-3](faults-r5-3.md) | B | fixed | SourceOrderTest, and the fault cases `mysql-errant-transaction` and `mysql-errant-transaction-before-start` |
| [faults-r5-4](faults-r5-4.md) | B | fixed | ReplicaVerdictTest.blamesNoCopyWhoseWritesTheSourceMayStillReceive, and the fault case `mysql-ring` |
| [faults-r5-5](faults-r5-5.md) | B | fixed | the fault case `mysql-reset` |
| [faults-r5-6](faults-r5-6.md) | C | fixed | RenewalGroupTest.advancesListedMemberWithItsNewDate |
| [faults-r5-7](faults-r5-7.md) | B | fixed | the fault case `join-semantics` |
| [faults-r5-8](faults-r5-8.md) | A | fixed | the fault case `verify-unindexed-row` |
| [faults-r5-9](faults-r5-9.md) | E | fixed | the fault case `verify-joined-views` |
| [field-r7-1](field-r7-1.md) | A | fixed | `RegistryFormatTest.decodesProtobufField` |
| [indexes-r7-7](field-r7-1.md) | A | fixed | `RegistryFormatTest.decodesProtobufField` |
| [field-r7-10](field-r7-10.md) | C | open, partly fixed | `TopicVerdictTest.findsEncodedValueThatReplacesVerifiedOne`, `EncodedValueTest` |
| [field-r7-11](field-r7-11.md) | B | fixed | `SchemaStructureTest`, `AvroFormatTest.decodesEachTypeInUnions`, `RegistryFormatTest.findsTypeAndDefaultInEachStructureOfJsonSchema` |
| [field-r7-12](field-r7-12.md) | B | open | `ColumnComparisonTest.givesValueTheFormOfTheSource` |
| [field-r7-13](field-r7-13.md) | C | fixed | `VerifyTypesTest.provesValuesOfAnotherWidthEqualByTheirHashes`, `VerifyCoverageTest.auditsEveryKeyIfTooManyHashesDifferForEqualValues`, `VerifyTypesTest.provesNumbersOfAnotherScaleEqualByTheirHashes` |
| [field-r7-14](field-r7-14.md) | C | fixed | `MysqlVerifyTest.verifiesIntactTableWhoseBinlogCannotBeFollowed` |
| [field-r7-2](field-r7-2.md) | B | fixed | `RegistryFormatTest.suppliesNoDefaultForSinkThatStoresRecordsAsWritten` |
| [field-r7-3](field-r7-3.md) | C | fixed | `MysqlVerifyTest.readsSourceThatIsFrozenForCutover` |
| [field-r7-4](field-r7-4.md) | C | fixed | `MysqlVerifyTest.comparesColumnsOfOtherCaseAndTypeByValue` |
| [field-r7-5](field-r7-5.md) | C | fixed | the case |
| [field-r7-6](field-r7-6.md) | C | fixed | `AvroFormatTest.decodesBinaryIntegerKey` |
| [field-r7-7](field-r7-7.md) | C | fixed | `RegistryFormatTest.decodesProtobufField` |
| [field-r7-8](field-r7-8.md) | E | fixed | `MysqlRepairTest.keepsTheValuesOfUnwrittenColumns` |
| [field-r7-9](field-r7-9.md) | C | fixed | `ElasticsearchTest.acceptsRuntimeFieldsThatReadTheirValues` |
| [flood-r10-1](flood-r10-1.md) | C | open | `skips-at-peak.yaml`; no expected failure, since no trigger is known |
| [gap-r6-1](gap-r6-1.md) | B | open, partly fixed: fixed for half-applied reads that span up to 10 s; impossible to fix from 15 s on | HalfAppliedKeyTest; expected to fail: IndistinguishableHistoriesTest.restartsTheAgeOfAKeyThatIsCorrectOnlyBetweenReads |
| [gap-r6-2](gap-r6-2.md) | C | fixed | SimulationTest.confirmsALossThatOnlyTheMonitorsVerifiedPositionShows |
| [gap-r6-3](gap-r6-3.md) | C | fixed | CompactedLossTest, SimulationTest.confirmsALossWithoutARowDespiteCompaction |
| [idle-r6-1](idle-r6-1.md) | C | fixed | RenewalGroupTest.keepsHeadTimeOfMemberWhoseDateIsLaterThanItsGroups |
| [indexes-r7-1](indexes-r7-1.md) | A | fixed | `TermCheckTest.findsValueThatLacksTermOfAddedFilter` |
| [indexes-r7-10](indexes-r7-10.md) | B | fixed | `RegistryFormatTest.findsTypeAndDefaultInEachStructureOfJsonSchema` |
| [indexes-r7-11](indexes-r7-11.md) | B | fixed | `AvroFormatTest.statesNoTypeForStringThatSinkMayRewrite` |
| [indexes-r7-12](indexes-r7-12.md) | B | fixed | `RocksDbConnectorTest.readsFieldNamedKeyFromTheValue` |
| [indexes-r7-13](indexes-r7-13.md) | B | fixed | `AvroFormatTest.decodesEachTypeInUnions` |
| [indexes-r7-14](indexes-r7-14.md) | B | fixed | `ValueEqualityTest.roundsNumberToFloatOnce` |
| [indexes-r7-15](indexes-r7-15.md) | C | fixed | `WriterSettingsTest.takesReservedSequenceNumbersForNoUnloggedWrites` |
| [indexes-r7-16](indexes-r7-16.md) | A | fixed | `ServedIndexTest.namesDocumentsOfTermThatAnotherHasBecomeEqualTo` |
| [indexes-r7-17](indexes-r7-17.md) | A | fixed | `TermCheckTest.findsValueThatLacksTermOfAddedFilter` |
| [indexes-r7-2](indexes-r7-2.md) | A | fixed | `LargeIndexTest.readsDocumentsAgainAfterChangeOfMappingIfScrubReadsFiles` |
| [indexes-r7-3](indexes-r7-3.md) | A | fixed | `TermCheckTest.findsValueThatLacksTermOfAddedFilter` |
| [indexes-r7-4](indexes-r7-4.md) | A | fixed | `ttldb-merge-corrupts-record` in `quick.txt`, `WriterSettingsTest.skipsNoMergeOfAnOperatorThatItCannotLoad` |
| [indexes-r7-5](indexes-r7-5.md) | A | fixed | `ElasticsearchTest.asksFlattenedFieldForItsLongestValue` |
| [indexes-r7-6](indexes-r7-5.md) | A | fixed | `ElasticsearchTest.asksFlattenedFieldForItsLongestValue` |
| [indexes-r7-8](indexes-r7-8.md) | B | fixed | `DroppedValueTest`, `TermCheckTest.acceptsIntactValuesWhoseOffsetsMislead` |
| [indexes-r7-9](indexes-r7-9.md) | B | fixed | `ValueEqualityTest.givesEachRoundingAndExactnessItsOwnFingerprint` |
| [inference-r6-1](inference-r6-1.md) | C | fixed | UnobservedWritesTest |
| [record-r7-3](inference-r6-1.md) | C | fixed | UnobservedWritesTest |
| [join-age-1](join-age-1.md) | C | fixed | `JoinSimulationTest.namesTheGapOfABusyRecordInTimeThroughARestartOfTheCopyAgent` |
| [record-r7-4](join-age-1.md) | C | fixed | `JoinSimulationTest.namesTheGapOfABusyRecordInTimeThroughARestartOfTheCopyAgent` |
| [join-verified-1](join-verified-1.md) | A | not a bug; the checker was wrong | `testing/independent-check` with `--seed 7002 --source postgresql --outages disk-loss --faults dense --named-tables`; its record was checked again for this rule and view |
| [joins-r10-1](joins-r10-1.md) | C | open | expected to fail: `ForeignElementTest.findsItWhileReadersFromBeforeTheHistoryLeave` |
| [joins-r6-1](joins-r6-1.md) | C | fixed | the fault case `joined-promotion` |
| [joins-r6-2](joins-r6-2.md) | C | fixed | `JoinSimulationTest.keepsEveryInvariantForEarlierFailures`, offsets 900775 and 900777 |
| [kafka-lease-1](kafka-lease-1.md) | E | fixed | UnresponsiveBrokerTest.leavesLeaderThatHasLostController, ReplicaEpochCheckTest |
| [kafka-r3-1](kafka-r3-1.md) | D | fixed | SilentConnectionTest |
| [kafka-r3-2](kafka-r3-2.md) | B | fixed | LeaderEpochTest.deliversRecordsOfFormerEpochThatLeaderHas, KafkaLogFilesTest.statesNoLagForRecordsThatNoLeaderConfirms |
| [kafka-r3-3](kafka-r3-3.md) | A | fixed | DebeziumPipelineTest.namesOptionForSinkThatKeepsRewrittenDelete, TopicVerdictTest.expectsRemovalOfRowThatFlattenedEventMarksAsDeleted, TopicVerdictTest.expectsMarkedRowWithSoftDeletes, RecordFormatTest.decodesEvent |
| [kafka-r3-4](kafka-r3-4.md) | A | fixed | DebeziumPipelineTest.namesOnlyRowsOfTruncatedPartitionOfRoutedTable, KafkaPipelineTest.truncatesOnlyNamedTableOfRoutedTopic, DebeziumTopicTest.truncatesOnlyRowsOfNamedTable, DebeziumTopicTest.appliesTruncationsOfTwoTablesWithOneLsn, DebeziumTopicTest.statesTrimmedLogIfRowsOfTruncatedTableAreUnknown |
| [kafka-r3-5](kafka-r3-5.md) | A | fixed | RandomizedLogTest |
| [kafka-r3-6](kafka-r3-6.md) | C | fixed | DebeziumPipelineTest.acceptsFlattenedEventsInOtherHandlingModes |
| [kafka-r4-1](kafka-r4-1.md) | E | fixed | DebeziumTopicTest |
| [kafka-r4-2](kafka-r4-2.md) | B | fixed | KafkaPipelineTest.blamesNoFollowerAfterRetentionIsRaised |
| [kafka-r4-3](kafka-r4-3.md) | D | fixed | NamedTopicsTest.readsOffsetsOfGroupForEachTopic |
| [lag-read-1](lag-read-1.md) | A | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [limits-r10-1](limits-r10-1.md) | B | open | the case |
| [limits-r10-2](limits-r10-2.md) | A | open | the case |
| [limits-r10-3](limits-r10-3.md) | B | open | the cases |
| [limits-r10-4](limits-r10-4.md) | A | open | the case |
| [limits-r10-5](limits-r10-5.md) | C | open | the case |
| [limits-r10-6](limits-r10-6.md) | C | open | the case |
| [limits-r10-7](limits-r10-7.md) | C | open | the case |
| [limits-r7-1](limits-r7-1.md) | A | fixed | SourceShardCodecTest.restoresScopeAfterForgottenDeletesWereOutnumberedByRewrites |
| [limits-r7-10](limits-r7-10.md) | D | fixed | `RowIndexTest` |
| [limits-r7-11](limits-r7-11.md) | C | open | its cases, which are expected to fail |
| [limits-r7-12](limits-r7-12.md) | B | fixed | `GapFloodTest.callsNoLostRowsDuplicatesBeyondTheRowCountLimit`, `RowCountLimitTest`, `ContinuousShardTest.keepsExceededRowCountThroughRestart` |
| [limits-r7-2](limits-r7-2.md) | C | fixed | `NarrowingCostTest`, `SlowNarrowingTest`, `GapFloodTest.coversLossBeyondKeyLimitWithoutTimeoutUnderContiguousWatermark` |
| [limits-r7-3](limits-r7-3.md) | D | fixed | `JsonDocumentTest`, `OversizedRowTest` of PostgreSQL and MySQL |
| [limits-r7-4](limits-r7-4.md) | D | fixed | `ConcurrentFloodTest` |
| [limits-r7-7](limits-r7-7.md) | E | fixed | `ChangeHistoryTest`, `HistoryTrimmerTest.releasesTheFilesOfDroppedHistory`, `FullDiskTest` |
| [limits-r7-8](limits-r7-8.md) | C | fixed | `LargeRecordTest` |
| [limits-r7-9](limits-r7-9.md) | C | fixed | `PendingEntriesTest` |
| [lookups-r10-1](lookups-r10-1.md) | A | open | the fault case `wait-after-lossy-address-move` |
| [lookups-r10-10](lookups-r10-10.md) | C | open | the fault case `indexed-json-time` |
| [lookups-r10-2](lookups-r10-2.md) | C | open | the fault case `indexed-zone-abbreviation` |
| [lookups-r10-3](lookups-r10-3.md) | A | open | the fault case `repair-indexed-json-time` |
| [lookups-r10-4](lookups-r10-4.md) | B | open | the fault case `mysql-just-promoted-unlisted-writer` |
| [lookups-r10-5](lookups-r10-5.md) | A | open | the fault case `wait-after-added-virtual-column` |
| [lookups-r10-6](lookups-r10-6.md) | C | open | the fault case `waits-with-hung-host` |
| [lookups-r10-7](lookups-r10-7.md) | D | open | the fault case `repair-filtered-channel` |
| [lookups-r10-8](lookups-r10-8.md) | B | open | the fault case `mysql-unlogged-write-on-both` |
| [lookups-r10-9](lookups-r10-9.md) | A | open | the fault case `index-damage-in-medium-table` |
| [monitor-r3-1](monitor-r3-1.md) | A | fixed | OperatorRequestTest.identifiesARepeatedNoteOnlyByItsIdempotencyKey, WebUiScreensTest.storesEqualNotesAndRepeatsAnUnconfirmedOneOnce, FindingCommandsTest.saysThatAnUnconfirmedNoteMayBeStored |
| [monitor-r3-2](monitor-r3-2.md) | E | fixed | MembershipTest.addsAMonitorThatIsPausedAfterItsFirstEntries |
| [monitor-r3-3](monitor-r3-3.md) | E | fixed | OutageTest, WebUiTest.keepsTheDurationOfADeadHostWhenItsAgentDiesAndTheMonitorRestarts |
| [monitor-r3-4](monitor-r3-4.md) | D | fixed | PostgresRepairTest.writesNoOlderVersionAfterConcurrentWrite, PostgresRepairTest.deletesNothingIfThePrimaryFails |
| [mysql-history-1](mysql-history-1.md) | E | fixed | MysqlContinuityTest.continuesInsideTransactionAfterLostConnections |
| [record-r7-5](mysql-history-1.md) | E | fixed | MysqlContinuityTest.continuesInsideTransactionAfterLostConnections |
| [mysql-r7-1](mysql-r7-1.md) | A | fixed | SharedShardTest, SourceContinuityTest.outdatesPeerWhoseStateTheSourceHasContradicted |
| [mysql-r7-10](mysql-r7-10.md) | B | fixed | `ValueTest` |
| [mysql-r7-11](mysql-r7-11.md) | C | fixed | `MysqlCopyScrubTest` |
| [review7-5](mysql-r7-11.md) | C | fixed | `MysqlCopyScrubTest` |
| [mysql-r7-12](mysql-r7-12.md) | C | fixed | `MysqlScanTest` |
| [mysql-r7-13](mysql-r7-13.md) | C | fixed | `MysqlCopyScrubTest.sendsTwoQueriesForEachUnchangedSmallTable` |
| [mysql-r7-14](mysql-r7-14.md) | C | fixed | `MysqlCopyScrubTest` |
| [mysql-r7-15](mysql-r7-15.md) | D | fixed | `MysqlScanTest` |
| [limits-r7-5](mysql-r7-15.md) | D | fixed | `MysqlScanTest` |
| [mysql-r7-16](mysql-r7-16.md) | B | fixed | `ValueTest` |
| [mysql-r7-17](mysql-r7-17.md) | C | fixed | `MysqlScanTest` |
| [mysql-r7-2](mysql-r7-2.md) | A | fixed | MysqlContinuityTest.verifiesRowsOfPromotedReplicaBeforeAnyHealthyHead |
| [mysql-r7-3](mysql-r7-3.md) | A | fixed | SourceContinuityTest.outdatesPeerWhoseStateTheSourceHasContradicted |
| [mysql-r7-4](mysql-r7-4.md) | A | fixed | MysqlContinuityTest.findsSecondWriterWithoutWaitingForHungHost |
| [review7-11](mysql-r7-4.md) | A | fixed | MysqlContinuityTest.findsSecondWriterWithoutWaitingForHungHost |
| [mysql-r7-5](mysql-r7-5.md) | A | fixed | GtidSetTest.passesOnlyTransactionsThatReplicaHasSkipped |
| [mysql-r7-6](mysql-r7-6.md) | A | fixed | `TableLocatorTest`, `ColumnComparisonTest.refusesTheSourcesOwnTable` |
| [mysql-r7-7](mysql-r7-7.md) | A | fixed | `ValueTest` |
| [mysql-r7-8](mysql-r7-8.md) | B | fixed | MysqlContinuityTest.probesHostsAsSoonAsCopyHasForeignTransaction |
| [mysql-r7-9](mysql-r7-9.md) | B | fixed | SourceContinuityTest.blamesNoCopyThatEqualsTheSource, MysqlContinuityTest.statesNoHeadBeforeRequestedVerification |
| [operator-r10-1](operator-r10-1.md) | A | fixed | NoteDurabilityTest.keepsTheNotesOfACopyThatItsOwnerHasNotAuditedYet |
| [operator-r10-2](operator-r10-2.md) | C | fixed | NoteDurabilityTest.followsADetachedPartitionOfATableThatTakesLongToRead |
| [operator-r10-3](operator-r10-3.md) | B | fixed | NoteDurabilityTest.callsNoDetachedRecordRepairedAfterARestore |
| [operator-r10-4](operator-r10-4.md) | E | fixed | HistoryComparisonTest.waitsForNoPeerWhoseHistoryConflictsUntilItMeetsAnotherHole, SharedShardTest |
| [operator-r10-5](operator-r10-5.md) | B | fixed | KeySpellingTest |
| [operator-r10-6](operator-r10-6.md) | C | fixed | NoteDurabilityTest.passesANoteThatTheBackupLacksToADetachedPartition |
| [operator-r10-7](operator-r10-7.md) | C | fixed | NoteDurabilityTest.keepsTheNotesOfATableThatGetsItsFormerNameWhileTheLogIsLost |
| [operator-r7-1](operator-r7-1.md) | A | fixed | OutdatedFileTest, NodeHealthTest.namesTheNodeWhoseFileDiffersFromMost |
| [operator-r7-10](operator-r7-10.md) | E | fixed | `RepairCommandTest.refusesEmptySelection` |
| [operator-r7-11](operator-r7-11.md) | C | fixed | ContinuousHistoryTest.handsOverTrimmedLogFromAgentsThatAreNoSourceAgentsAnyMore |
| [operator-r7-12](operator-r7-12.md) | D | fixed | DurableResourceLogTest |
| [operator-r7-13](operator-r7-13.md) | C | fixed | OutageTest.datesAPauseFromItsStartAfterARestart |
| [operator-r7-14](operator-r7-14.md) | C | fixed | NodesCommandTest.exportsNoHeadAgeBeforeTheFirstHead |
| [operator-r7-15](operator-r7-15.md) | C | fixed | ContinuousHistoryTest.countsNoShardAsReadyThatPauseKeepsFromItsTransfer |
| [operator-r7-2](operator-r7-2.md) | A | fixed | RebuildTest.opensNoFindingBeforeItKnowsWhetherTheGroupHadOne |
| [operator-r7-3](operator-r7-3.md) | A | fixed | RebuildTest.lastsUntilTheTablesOfEveryServerAreListedAndAudited |
| [operator-r7-4](operator-r7-4.md) | B | fixed | RebuildTest.beginsTheHistoryWithTheLogAndAgainAfterALoss, IncompleteListTest |
| [operator-r7-5](operator-r7-5.md) | E | fixed | catchup.rules.test.yml, which TarballIT runs |
| [operator-r7-6](operator-r7-6.md) | C | fixed | the case `ready-table-count` in `quick.txt` |
| [tables-r7-17](operator-r7-6.md) | C | fixed | the case `ready-table-count` in `quick.txt` |
| [operator-r7-7](operator-r7-7.md) | C | fixed | ContinuousHistoryTest.keepsFormOfViewThatHasNoCopyThroughRestart |
| [operator-r7-8](operator-r7-8.md) | E | fixed | `RepairCommandTest.looksUpTableWhoseNameHasControlCharacter` |
| [operator-r7-9](operator-r7-9.md) | C | fixed | ContinuousHistoryTest.keepsHistoryWhenPasswordInUrlChanges, StoreUrlsTest |
| [operator-r8-1](operator-r8-1.md) | A | fixed | RetransmissionFilterTest |
| [operator-r8-2](operator-r8-2.md) | D | fixed | StoredFormatTest.repeatsARestoreThatHasFailed |
| [operator-r8-3](operator-r8-3.md) | E | open, fixed for a monitor that is started with `--node` and has the default data directory | MembershipTest.replacesTheOnlyMonitorAlthoughItRestartsWithTheNewFile |
| [overload-r10-1](overload-r10-1.md) | D | fixed | KeyLimitTest, OverrideBudgetTest |
| [overload-r10-2](overload-r10-2.md) | D | fixed | KeyLimitTest |
| [overload-r10-3](overload-r10-3.md) | C | fixed | KeyLimitTest |
| [overload-r10-4](overload-r10-4.md) | C | fixed | KeyLimitTest |
| [overload-r10-5](overload-r10-5.md) | C | fixed | KeyLimitTest, GrowthCheckTest |
| [overload-r10-6](overload-r10-6.md) | D | open | the case |
| [overload-r9-1](overload-r9-1.md) | C | open | `slow-agents.yaml`; no expected failure, since it depends on CPU time |
| [postgresql-r3-1](postgresql-r3-1.md) | A | fixed | HostSelectionTest.endsSessionWhenAnIdleFormerPrimaryReturns, HostSelectionTest.refusesPrimariesOfTwoSystemsButNotTwoAddressesOfOneServer |
| [postgresql-r3-2](postgresql-r3-2.md) | B | fixed | WatermarkSourceTest.refusesSlotThatDebeziumReadsAlsoWhileItIsDisconnected |
| [postgresql-r3-3](postgresql-r3-3.md) | A | fixed | DurableSlotTest.statesNoHeadFromSnapshotOfLostCommitsAfterRestore, RandomizedRestoreTest.followsRandomOperations |
| [raft-r6-1](raft-r6-1.md) | C | fixed | `majority-returns-after-long-outage` |
| [rebuild-r6-1](rebuild-r6-1.md) | B | fixed | NoteDurabilityTest.isUnknownWhileNoReadSupportsARestoredFinding, RebuildTest.isNotMissingOnEvidenceFromBeforeTheAdoptionOfAnUndecidableFinding |
| [record-r7-2](rebuild-r6-1.md) | B | fixed | NoteDurabilityTest.isUnknownWhileNoReadSupportsARestoredFinding, RebuildTest.isNotMissingOnEvidenceFromBeforeTheAdoptionOfAnUndecidableFinding |
| [record-r10-1](record-r10-1.md) | B | open, partly fixed | ReplacedServerTest; the fault case `postgresql-switchover-with-overlap` |
| [record-r10-10](record-r10-10.md) | A | fixed | ColumnChangeVerdictTest.verifiesNoStoppedSubscriberThroughAColumnThatItLacks |
| [record-r10-11](record-r10-11.md) | C | open | none yet |
| [record-r10-2](record-r10-2.md) | A | fixed | MysqlContinuityTest.statesNoCommitBoundWhileTwoHostsAcceptWrites |
| [record-r10-3](record-r10-3.md) | A | fixed | TopicVerdictTest.waitsForTransactionThatIsOpenAtTheCall |
| [record-r10-4](record-r10-4.md) | A | fixed | MovedKeyCoincidenceTest |
| [record-r10-5](record-r10-5.md) | A | fixed | `ReusedKeyTest` |
| [record-r10-6](record-r10-6.md) | A | fixed | `LinkedRowTest.keepsFindingOfEqualRowsWhileTheExactPositionIsUnknown` |
| [record-r10-7](record-r10-7.md) | A | fixed | ReplacedServerTest; the fault cases `postgresql-switched-source-address` and `postgresql-switched-copy-address` |
| [record-r10-8](record-r10-8.md) | A | fixed | DeferredKeyUpdateTest; the fault case `lost-row-with-deferrable-key` |
| [record-r10-9](record-r10-9.md) | A | open, partly fixed | ReusedKeyTest; the fault case `corrupt-row-under-key-updates` |
| [record-r7-1](record-r7-1.md) | A | fixed | DurableSlotTest.statesNoHeadFromOwnPointThatWasRefusedBeforeItsSlotWasReplaced |
| [L1](record-r7-1.md) | A | fixed | DurableSlotTest.statesNoHeadFromOwnPointThatWasRefusedBeforeItsSlotWasReplaced |
| [record-r7-10](record-r7-10.md) | A | fixed | NoteDurabilityTest.keepsEachNoteUnlessEveryDiskThatHeldItIsLost |
| [record-r7-11](record-r7-11.md) | C | fixed | ReachedAgentsTest, and its case in `quick.txt` |
| [record-r7-12](record-r7-12.md) | C | fixed | DamageBesideFindingTest |
| [record-r7-6](record-r7-6.md) | E | fixed | FindingReturnTest |
| [record-r7-7](record-r7-7.md) | A | fixed | CallFailureTest |
| [record-r7-8](record-r7-8.md) | B | fixed | IncompleteListTest |
| [record-r7-9](record-r7-9.md) | A | fixed | NoteDurabilityTest.keepsEachNoteUnlessEveryDiskThatHeldItIsLost, FindingReturnTest |
| [record-r8-1](record-r8-1.md) | A | fixed | KeyVersionsCodecTest.reversesNoOrderForClockOfAnotherAgent |
| [record-r8-2](record-r8-2.md) | A | fixed | TtlTest.reportsLossThatClockExcusedWhileItWasAhead |
| [record-r8-3](record-r8-3.md) | A | fixed | StalledMetadataTest.statesNoHeadOfFormerLeader |
| [record-r8-4](record-r8-4.md) | A | fixed | StalledMetadataTest.listsTopicThatOnlyBootstrapBrokerLacks |
| [record-r8-5](record-r8-5.md) | B | fixed | IncidentClockTest |
| [record-r8-6](record-r8-6.md) | E | fixed | ThrottleEndpointTest.endsNoPauseByAMonitorWhoseClockIsAhead |
| [record-r8-7](record-r8-7.md) | C | fixed | ClientCommandsTest.prefersAMonitorWhoseDiskIsNotFull |
| [record-r8-8](record-r8-8.md) | A | fixed | LaggingCopyTest.callsNoStoppedCopyCaughtUpAfterDowntimeOfAgentWithSlowClock |
| [record-r8-9](record-r8-9.md) | A | fixed | MetadataProgressTest, StalledMetadataTest.statesNoHeadOfFormerLeader |
| [remainder-r8-10](remainder-r8-10.md) | C | open | expected to fail: AmbiguousSinkTest.acceptsEitherReadingOfOmittedProperty |
| [remainder-r8-11](remainder-r8-11.md) | C | open | ComputedColumnVerdictTest.comparesPlainColumnWithUnpublishedGeneratedOne (expected to fail) |
| [remainder-r8-12](remainder-r8-12.md) | A | fixed | `SurrogateKeyTest` of both connectors |
| [remainder-r8-13](remainder-r8-13.md) | C | open, partly fixed | UnreadKeyTest.blamesNoCopyWhoseColumnSpellsUnscaledKeyOtherwise; UnreadKeyTest.comparesUnscaledKeyByValue (expected to fail) |
| [remainder-r8-14](remainder-r8-14.md) | C | open | expected to fail: AvroFormatTest.decodesLargeLongKeyWithoutOption |
| [remainder-r8-15](remainder-r8-15.md) | B | fixed | GtidWatermarkTest.refusesReplicaOfUnlistedWriter |
| [remainder-r8-16](remainder-r8-16.md) | C | fixed | IncidentMergerTest.keepsEndedIncidentsWhileTheLeadersClockIsAYearAhead |
| [remainder-r8-17](remainder-r8-17.md) | A | impossible to fix while the application adds no difference; fixed otherwise | `GrowthCheckTest` |
| [remainder-r8-18](remainder-r8-18.md) | D | open | `MysqlScanTest.readsEachRowOfEnumKeyOnceWithoutStatistics`, which is expected to fail |
| [remainder-r8-2](remainder-r8-2.md) | A | fixed | `ReplicaVerdictTest.findsTransactionThatReplicaSkipsInItsRelayLog`, `reportsHoleInStoredGtidSetAsOverdue` |
| [remainder-r8-3](remainder-r8-3.md) | B | not a bug | `LinkedRowTest.keepsOneFindingForLostRowUnderUpdates` |
| [remainder-r8-4](remainder-r8-4.md) | C | open, partly fixed | CommitTimeTest of PostgreSQL and of MySQL; the fault case `agent-clock-hides-lag` |
| [remainder-r8-5](remainder-r8-5.md) | C | open | none yet |
| [remainder-r8-6](remainder-r8-6.md) | C | open, partly fixed | RewriteTest.statesHeadsDuringVerificationUnlessValuesWereConverted; RewriteTest.statesHeadsDuringVerificationAfterChangeOfCatalog (expected to fail) |
| [remainder-r8-7](remainder-r8-7.md) | C | fixed | CopyReaderDelayTest.waitsForOnlyOneOfManyLockedTables |
| [remainder-r8-8](remainder-r8-8.md) | D | fixed | MysqlScanTest.readsEachRowOnceIfEnumKeyHasManyLabels |
| [remainder-r8-9](remainder-r8-9.md) | C | fixed | MysqlScanTest.completesSnapshotWhileLaterCommitsAwaitTheirAcknowledgement |
| [repair-r6-1](repair-r6-1.md) | A | fixed | MysqlRepairTest.refusesKeyWithAnotherCaselessCollation |
| [replay-r10-1](replay-r10-1.md) | A | fixed | CoincidenceTest.takesNoStoredPositionAboveTheHeadForProgress, SimulationTest.keepsEveryInvariantForEarlierFailures |
| [replay-r10-2](replay-r10-2.md) | A | open, no fix tried | expected to fail: SimulationTest.failsForAMatchThatAnEarlierRoundTookFromTheWatermark |
| [restore-1](restore-1.md) | A | fixed | DurableSlotTest.statesNoHeadFromOldCheckpointWhoseLostCommitIsBelowANewSlot |
| [review-r4-1](review-r4-1.md) | A | fixed | IdleViewShardTest.advancesNoSharedCopyPastItsListedPosition |
| [review7-1](review7-1.md) | A | fixed | CatalogContinuityTest.refusesPublicationOfAllTablesThatExcludesTheTable |
| [review7-10](review7-10.md) | D | fixed | `AvroFormatTest.resolvesSoftDeletedReference` |
| [review7-12](review7-12.md) | A | fixed | JoinFollowerTest.joinsAnewAfterAnEventHasFailedHalfway, JoinFollowerTest.answersNothingFromTableWhoseEventHasFailed, SourceCheckpointsTest.reloadsCheckpointOfShardWhoseEventHasFailed |
| [review7-13](review7-13.md) | C | fixed | TableDiscoveryTest |
| [review7-14](review7-14.md) | C | fixed | AddressPlannerTest |
| [review7-15](review7-15.md) | E | open, partly fixed | MysqlVerifyTest, VerifyCoverageTest.listsChildTableThatNoAncestorCovers; no expected failure, since only CPU time differs |
| [review7-2](review7-2.md) | A | fixed | MysqlContinuityTest.verifiesRowsFromEarlierRunOfTheServer |
| [review7-3](review7-3.md) | A | fixed | `MysqlVerifyTest.namesWhatTheUserCannotSee` |
| [review7-6](review7-6.md) | D | fixed | StatementTest |
| [review7-7](review7-7.md) | D | fixed | `SlowCopyScanTest` |
| [review7-9](review7-9.md) | D | fixed | `MysqlVerifyTest.waitsForReplicaAfterFailoverWithOnlySelectAndFewLogins` |
| [rows-r10-1](rows-r10-1.md) | A | fixed | `KeylessSimulationTest.verifiesNoDamagedPositionBelowASnapshot` |
| [rows-r10-2](rows-r10-2.md) | A | fixed | `KeylessSimulationTest.keepsFindingOfEqualRowsThroughANewSnapshot` |
| [rows-r10-3](rows-r10-3.md) | A | open | none yet; `KeylessChecker` has an allowance for it, which 18 of 1,000 seeds need |
| [rows-r9-1](rows-r9-1.md) | C | open, partly fixed | `KeylessSimulationTest.confirmsLostRowWithPendingUpdatesInTime`, `LinkedRowTest.confirmsNoGapOfCopyThatStopsWithinTwoUpdatesInARow` |
| [scale-r7-1](scale-r7-1.md) | A | fixed | CoincidenceTest; SimulationTest.keepsEveryInvariant (`P1_VERIFIED_POSITION_IS_REACHED`) |
| [scale-r7-2](scale-r7-2.md) | C | open, partly fixed | `ScrubPassTest`, `DecoderPoolTest`, `ReplicaFollowerTest`, `CopyShardTest`, `IndexCheckpointTest`, `CheckpointTest.scrubsRestoredIndexBesideItsFirstRead`; no expected failure, since it depends on CPU time |
| [scale-r7-3](scale-r7-3.md) | C | open, partly fixed | FloodPlanningTest, GroupListCodecTest, FailureReportTest, SettledBackupTest, JsonStreamsTest; `skips-at-peak.yaml`, which depends on timing |
| [scale-r7-4](scale-r7-4.md) | C | fixed | CompactionLookupTest, SlowAgentTest, TakeoverTest |
| [scale-r7-5](scale-r7-5.md) | C | fixed | `GapFloodTest.groupsSkippedRunWhoseKeysAreRewrittenBetweenReads`, `RoundPacingTest.addsNoDelayWhileFloodHasGapsToConfirm` |
| [scale-r7-6](scale-r7-6.md) | E | fixed | FindingRulesTest.excusesNoMoreGapsThanARangeDoesNotCount; RangeFindingTest shows that the product loses no key |
| [sourceloop-r4-1](sourceloop-r4-1.md) | B | fixed | VersionInterceptorTest.rejectsResponseOfEarlierAgent |
| [sourceloop-r4-2](sourceloop-r4-2.md) | D | fixed | StandbyTest.datesEntriesOfDelayedPageAsItsPeerDoes |
| [sourceloop-r4-3](sourceloop-r4-3.md) | D | fixed | AuditStreamTest.boundsCommitTimeOfEachLateEntryByItsArrival |
| [stress-1](stress-1.md) | A | fixed | MovedKeyTest.remembersDeleteInAnotherShardWithoutHistoryOrDisk |
| [stress-2](stress-2.md) | A | fixed | ReplacedStoreTest.reflectsSiblingWithOneOtherValue |
| [stress-3](stress-3.md) | A | fixed | MovedKeyTest.findsDamageBesideSkippedDeleteWithoutWatermark, VerdictTest.provesNoKeyFromResultThatPrecedesASkippedRound |
| [stress-4](stress-4.md) | A | fixed | MovedKeyTest.keepsFindingWhoseDeleteIsSkippedBeforeShardIsAdded |
| [stress-5](stress-5.md) | A | fixed | MovedKeyTest.keepsFindingOfForgottenDeleteWhenSecondIsSkipped |
| [stress-6](stress-6.md) | B | fixed | MovedKeyTest.reportsNoGapForMovedRowWhoseVersionIsUndecodable |
| [stress-7](stress-7.md) | C | fixed | HotKeyTest.confirmsAKeyThatAlternatesBetweenOldVersions, HotKeyTest.confirmsNoKeyThatTrailsAReplayAfterARewind |
| [stress-8](stress-8.md) | D | fixed | SilentConnectionTest.recoversFromConnectionsThatAreNeverAnswered |
| [tables-r7-10](tables-r7-10.md) | C | fixed | `BusyCountTest.closesFindingOfBusyCountOnlyOnceItIsExactAtTheWatermark` |
| [tables-r7-11](tables-r7-11.md) | E | fixed | JoinMaintainerTest.selectsTheRecordsOfARowBeyondTheLimitOfItsSearch |
| [tables-r7-12](tables-r7-12.md) | A | fixed | CellEvaluatorTest.requiresOneVersionOfEachRowOfACollection; JoinSimulationTest, whose oracle now identifies rows |
| [tables-r7-13](tables-r7-13.md) | C | fixed | `SourceScrubScheduleTest` |
| [limits-r7-6](tables-r7-13.md) | C | fixed | `SourceScrubScheduleTest` |
| [tables-r7-14](tables-r7-14.md) | B | fixed | CatalogContinuityTest.givesPositionToRowsThatWereRemovedWithoutMessageAndInsertedAgain |
| [tables-r7-15](tables-r7-15.md) | B | fixed | the case |
| [tables-r7-16](tables-r7-16.md) | B | fixed | the case |
| [tables-r7-18](tables-r7-18.md) | E | fixed | `SuspendedReaderTest.suspendsBesideAnUnreadableTableUntilTheRoleMayReadIt` |
| [tables-r7-19](tables-r7-19.md) | C | fixed | `JoinSimulationTest.findsForeignElementWhileAnotherOneComesAndGoes`, `ForeignElementTest`, `CellEvaluatorTest.excusesBothArraysOfAMoveUntilItsPosition` |
| [tables-r7-2](tables-r7-2.md) | A | fixed | JoinedViewTest.keepsLookedUpValuesAndCountsWithTheirElements; JoinConfigTest.refusesFieldOfElementsFromFurtherCollection |
| [tables-r7-20](tables-r7-20.md) | B | fixed | SourceContinuityTest.blamesNoCopyThatEqualsTheSource, CatalogContinuityTest.statesNoHeadBeforeItHasTheChangedRows |
| [tables-r7-3](tables-r7-3.md) | A | fixed | NoteDurabilityTest.staysOpenIfItsTableLeavesTheViewAndAnotherTakesTheName |
| [tables-r7-4](tables-r7-4.md) | A | fixed | NoteDurabilityTest.followsTheRecordsOfADetachedPartition, NoteDurabilityTest.followsTheRecordsOfAnAttachedPartition |
| [tables-r7-5](tables-r7-5.md) | A | fixed | CatalogContinuityTest.statesNoHeadBeforeItHasTheChangedRows |
| [tables-r7-6](tables-r7-6.md) | A | fixed | CatalogContinuityTest.statesNoHeadBeforeItHasTheChangedRows |
| [tables-r7-8](tables-r7-8.md) | B | fixed | CatalogContinuityTest.statesNewCollation |
| [topics-r10-1](topics-r10-1.md) | C | open | none yet |
| [topics-r10-2](topics-r10-2.md) | C | open | none yet |
| [topics-r10-3](topics-r10-3.md) | B | open | none yet |
| [topics-r10-4](topics-r10-4.md) | B | open | none yet |
| [topics-r10-5](topics-r10-5.md) | C | open | none yet |
| [topics-r10-6](topics-r10-6.md) | B | open | none yet |
| [truth-r4-1](truth-r4-1.md) | C | fixed | FindingPlannerTest.passesTheFirstSeenTimeOfAMergedFindingToItsSuccessorsOnly |
| [truth-r4-2](truth-r4-2.md) | C | fixed | FindingOwnershipTest.keepsALaterGapOfItsKeyThatANewTableHasConfirmed, SimulationTest.keepsEveryInvariantForEarlierFailures |
| [truth-r4-3](truth-r4-3.md) | E | fixed | MovedKeyNotesTest.passesNotesToFindingThatANewOwnerOpensBeforeItAdoptsTheOldOne |
| [truth-r4-4](truth-r4-4.md) | B | fixed | HotKeyTest.delaysTheTimeoutBrieflyWhileALateKeyIsHalfAppliedAtEachRead, HotKeyTest.delaysTheTimeoutWhileSuccessiveReadsFindTheSameHalfAppliedVersion, SimulationTest.keepsEveryInvariantForEarlierFailures |
| [truth-r4-5](truth-r4-5.md) | A | fixed | AgentTest.namesItsSavedFindingsAfterARestartWhileTheServerIsDown, RebuildTest.namesAStoresProblemButWithholdsTheListWhileAnyDiskShowsALostFinding, withholdsOnAMonitorThatRecoveredAfterTheLeaderHadSeenTheLoss, RecoveryTest.withholdsTheListOfAMisconfiguredStoreWhoseAgentHoldsAnUnlistedFinding |
| [truth-r4-6](truth-r4-6.md) | C | impossible to fix | SimulationTest.failsToTellDamageToALateKeyFromProgress (expected to fail) |
| [turns-r9-1](turns-r9-1.md) | C | fixed | SlowAgentTest.namesAndClosesAFindingWhileAgentsRunInTurns |
| [unlogged-insert-1](unlogged-insert-1.md) | B | open, partly fixed | UnreadKeyTest, UnreadKeysTest |
| [unreadable-r9-1](unreadable-r9-1.md) | A | fixed | GapConfirmationTest.keepsTheFindingOfAnUnreadableRecordUntilItsDeleteIsApplied, GapConfirmationTest.callsNoCopyLateWhosePendingDeleteMayHideAnUnreadableRecord |
| [user-gaps-1](user-gaps-1.md) | A | fixed | TableNamesTest, TableMovesTest, FindingOwnershipTest.dropsItsGroupWithoutARepairWhenTheShardGetsAnotherTable |
| [user-gaps-2](user-gaps-2.md) | E | fixed | RebuildTest.namesAStoresProblemButWithholdsTheListWhileAnyDiskShowsALostFinding, RecoveryTest.namesAStoresProblemAndListsFindingsAlsoAfterARestartOfEveryNode, RecoveryTest.newClusterNamesTheCauseButStatesNoCountBeforeItsFirstAudit, SampleCommandTest |
| [user-gaps-3](user-gaps-3.md) | E | open, the false warnings are fixed; the unused hashes still cost CPU time | ProjectionScopeTest; no expected failure, since only CPU time differs |
| [user-gaps-4](user-gaps-4.md) | E | fixed | ExplainTest, ProjectionSamplerTest.listsFieldsThatOnlyCorrectRecordsOfTheCopyHave |
| [user-gaps-5](user-gaps-5.md) | E | fixed | RebuildTest.datesAnEmptyLogFromTheStartOfTheMonitor |
| [user-gaps-6](user-gaps-6.md) | E | fixed | PostgresSourceTest.acceptsTableWithoutKeyOnlyWithFullIdentity |
| [user-gaps-7](user-gaps-7.md) | E | fixed | ExplainTest.omitsRecordsOfShardsOutsideTheSelectedView |
| [verdicts-r8-1](verdicts-r8-1.md) | C | fixed | `CatalogContinuityTest.givesLookedUpRowAPositionThatCoversAnAsynchronousCommit` |
| [verdicts-r8-2](verdicts-r8-2.md) | A | fixed | LinkedRowTest.keepsFindingOfRowThatIsUpdatedWhileCopyAgentIsDown |
| [verdicts-r8-3](verdicts-r8-3.md) | A | fixed | `LinkedRowTest.keepsFindingsForWrongCountAtExactPosition`, `KeylessSimulationTest`, `ExactPositionTest`, `VerifyEqualRowsTest` |
| [L15](verdicts-r8-3.md) | A | fixed | `LinkedRowTest.keepsFindingsForWrongCountAtExactPosition`, `KeylessSimulationTest`, `ExactPositionTest`, `VerifyEqualRowsTest` |
| [remainder-r8-1](verdicts-r8-3.md) | A | fixed | `LinkedRowTest.keepsFindingsForWrongCountAtExactPosition`, `KeylessSimulationTest`, `ExactPositionTest`, `VerifyEqualRowsTest` |
| [verdicts-r8-4](verdicts-r8-4.md) | B | fixed | `LinkedRowTest.confirmsNoGapOfCopyThatStopsBetweenDeleteAndInsertOfUpdate` |
| [verdicts-r8-5](verdicts-r8-5.md) | A | fixed | `ReleasedSignatureTest.keepsContentSignatureOfTopic` |
| [verify-r5-1](verify-r5-1.md) | A | fixed | `TextTransferTest` |
| [watermark-r8-1](watermark-r8-1.md) | C | fixed | CopyReaderDelayTest.statesNoWatermarkOfSubscriberBeforeItsFirstOneIsVisible |
| [web-r7-1](web-r7-1.md) | B | fixed | WebUiStatementTest.describesAFindingThroughItsRepair |
| [web-r7-10](web-r7-10.md) | B | fixed | WebUiStatementTest.describesAFindingThroughItsRepair |
| [web-r7-11](web-r7-11.md) | B | fixed | WebUiStatementTest.describesADeadHostThroughFurtherFailures |
| [web-r7-12](web-r7-12.md) | B | fixed | WebUiStatementTest.describesADeadHostThroughFurtherFailures |
| [web-r7-13](web-r7-13.md) | D | fixed | WebUiSignInTest |
| [web-r7-14](web-r7-14.md) | E | fixed | WebUiSignInTest |
| [web-r7-15](web-r7-15.md) | E | fixed | WebUiStatementTest.describesAFindingThroughItsRepair |
| [web-r7-16](web-r7-16.md) | E | fixed | WebUiOutageTest.linksEachStatusKeepsTheScrollPositionAndExportsManyKeys |
| [web-r7-2](web-r7-2.md) | B | fixed | IncidentMergerTest.recordsSuccessiveOutagesOfOtherCopiesSeparately |
| [web-r7-3](web-r7-3.md) | B | fixed | WebUiStatementTest.describesAFindingThroughItsRepair |
| [web-r7-4](web-r7-4.md) | B | fixed | WebUiStatementTest.describesAFindingThroughItsRepair |
| [web-r7-5](web-r7-5.md) | B | fixed | WebUiStatementTest.describesADeadHostThroughFurtherFailures, NodesCommandTest.reportsAMonitorWithoutAQuorum |
| [web-r7-6](web-r7-6.md) | C | fixed | WebUiStatementTest.describesADeadHostThroughFurtherFailures |
| [web-r7-7](web-r7-7.md) | B | fixed | WebUiStatementTest.describesADeadHostThroughFurtherFailures |
| [web-r7-8](web-r7-8.md) | C | fixed | WebUiTest.keepsTheDurationOfADeadHostWhenItsAgentDiesAndTheMonitorRestarts |
| [web-r7-9](web-r7-9.md) | B | fixed | WebUiStatementTest.describesAFindingThroughItsRepair |
| [writes-r8-1](writes-r8-1.md) | D | fixed | `PostgresRepairTest.refusesRowsWithoutKeyThatTheAppliersTimeZoneConverts` |
| [writes-r8-2](writes-r8-2.md) | D | fixed | `PostgresRepairTest.keepsRowWhoseKeyTriggerHasRewritten` |
| [writes-r8-3](writes-r8-3.md) | B | fixed | `VerifyCoverageTest.comparesKeyOfUnscaledNumberByValue`, `RowFormTest.spellsKeyAsTheSourceDoes` |
| [writes-r8-4](writes-r8-4.md) | C | fixed | `VerifyCoverageTest.refusesGeneratedColumnThatTheLogOmitsAndTheCopyHasOtherwise` |
| [writes-r8-5](writes-r8-5.md) | B | fixed | `RowFormTest.parsesMoneyThatIsStoredAsText` |
| [writes-r8-6](writes-r8-6.md) | D | fixed | `PostgresRepairTest.refusesCopyOfPartialPublication` |
| [writes-r8-7](writes-r8-7.md) | D | fixed | `PostgresRepairTest.insertsNoRowThatRefreshOfTheSubscriptionWillCopy` |
| [zone-r6-1](zone-r6-1.md) | C | fixed | `CheckBackoffTest`, `StalledMetadataTest.sendsControllerNothingWhileAllReplicasAnswer`; `zone-loss-fleet.yaml` on separate machines |
