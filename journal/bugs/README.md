# Bugs

`scripts/update-bug-index.py` writes this table from the entries here, `without-case.txt` and `testing/fault-cases/*/FINDS.md`.

| ID | Severity | Status | Test |
|---|---|---|---|
| [api-1](api-1.md) | A | fixed | ExplainTest.reportsLeftOverRecordOfKeyThatAnotherShardHas, ExplainTest.reportsFindingThatOutlivedItsAuditSession |
| [api-2](api-2.md) | A | fixed | FindingCommandsTest.rechecksKeysOfClosedFindingAtTheirLaterPositions |
| [api-3](api-3.md) | E | fixed | FindingCommandsTest.rechecksRepairedExtraRow |
| [api-4](api-4.md) | B | fixed | ValueEqualityTest.roundsTieAsDeclared |
| [api-5](api-5.md) | B | fixed | ValueEqualityTest.keepsDigitsOfEpochNumberThatExpressionSelects |
| [api-6](api-6.md) | C | fixed | ShardedSourceTest.normalizesKeyWithoutReadingTablesWhoseKeysHaveOneTextForm, ExplainTest.searchesConvertedKeyAlsoIfAnotherShardHasTypedText |
| [api-7](api-6.md) | C | fixed | ShardedSourceTest.normalizesKeyWithoutReadingTablesWhoseKeysHaveOneTextForm, ExplainTest.searchesConvertedKeyAlsoIfAnotherShardHasTypedText |
| [api-8](api-8.md) | C | open, narrowed, and avoidable by an upgrade step | ValueEqualityTest.changesFingerprintOnlyIfExpressionReturnsExactNumbers |
| [api-9](api-9.md) | D | fixed | AvroFormatTest.allocatesNoFixedValueThatExceedsItsRecord |
| [api-10](api-10.md) | E | fixed | FindingCommandsTest.acknowledgesThroughEveryMonitorWithoutChangingVerdict |
| [api-11](api-1.md) | A | fixed | ExplainTest.reportsLeftOverRecordOfKeyThatAnotherShardHas, ExplainTest.reportsFindingThatOutlivedItsAuditSession |
| [clients-1](clients-1.md) | D | fixed | ArchitectureTest.startsNoVirtualThread |
| [clients-2](clients-2.md) | A | fixed | ProjectionSamplerTest.findsDifferenceOnlyOnceSlowSourceReachesHead |
| [clients-3](clients-3.md) | A | fixed | ExplainTest.neverCallsTruncatedAnswerCaughtUp |
| [clients-4](clients-4.md) | D | fixed | RepairScriptTest.replacesRowsWithoutChangingOtherTables |
| [clients-5](clients-5.md) | D | fixed | ResponseBudgetTest.refusesOnlyLargeResponsesUntilStalledClientDisconnects |
| [clients-6](clients-6.md) | B | fixed | ValueEqualityTest.roundsTieAsDeclared |
| [clients-7](clients-7.md) | A | fixed | ValueEqualityTest.keepsDigitsOfDecimalThatExpressionSelects |
| [clients-8](clients-8.md) | A | fixed | ValueEqualityTest.comparesEverySpellingOfDottedName |
| [clients-9](clients-9.md) | A | fixed | ServerEventVerdictTest.reportsRowOfShardThatTheSourceLacks |
| [clients-10](core-3.md) | C | fixed | RepairProofTest.followsASecondSkippedWriteAndOutlastsAnOutdatedRepair |
| [clients-11](clients-11.md) | E | fixed | catchup.rules.test.yml (run by TarballIT), MetricsScrapeTest.omitsFindingCountWhileFindingsAreRebuilt |
| [clients-12](clients-12.md) | E | fixed | OperatorRequestTest.ignoresADelayedRepetitionOfAPauseAlsoAfterARestart |
| [clients-13](clients-4.md) | E | fixed | RepairScriptTest.replacesRowsWithoutChangingOtherTables |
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
| [connectors-1](connectors-1.md) | A | fixed | HostSelectionTest.refusesFencedPrimaryWhileAnotherHostIsSilent |
| [connectors-2](connectors-2.md) | B | fixed | ServerEventVerdictTest.reportsRowOfShardThatTheSourceLacks |
| [connectors-3](connectors-3.md) | E | fixed | the fault case `restart-after-dropped-partition` |
| connectors-4 | C | open, no fix tried |  |
| connectors-5 | C | open, no fix tried |  |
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
| [core-14](core-14.md) | C | impossible to fix | fault case `held-record-only-overdue` |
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
| [indexes-14](indexes-14.md) | B | open, no fix tried | fault case lucene-old-analyzer |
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
| [kafka-1](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-2](kafka-2.md) | A | fixed | ReplicatedTopicCases.leavesLeaderThatHasLostController |
| [kafka-3](kafka-1.md) | B | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-4](kafka-4.md) | A | fixed | SharedCopyVerdictTest.comparesEachPartitionInItsOwnColumns |
| [kafka-5](kafka-1.md) | B | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-6](kafka-6.md) | C | fixed | KafkaLogFilesTest.claimsTailThatIsLostInsideTransaction |
| [kafka-7](kafka-7.md) | A | fixed | KafkaLogFilesTest.namesTransactionWhoseCommitMarkerHasFlippedBit |
| [kafka-8](kafka-8.md) | B | fixed | ReplicatedTopicCases.expectsCompactionOfOldTimestampsDespiteMinimumLag |
| [kafka-9](kafka-9.md) | A | fixed | ReplicatedTopicCases.statesFirstPositionOfTopicThatWasTrimmedBeforeItBecameCompacted |
| [kafka-10](kafka-10.md) | D | fixed | AvroFormatTest.ignoresDefaultThatDoesNotFitItsType |
| [kafka-11](kafka-11.md) | B | fixed | AvroFormatTest.decodesRecordOnceRegistryKnowsItsSchema |
| [kafka-12](kafka-12.md) | D | fixed | BacklogCases.fetchesEachBatchOnceForToastLookups |
| [kafka-13](kafka-12.md) | D | fixed | BacklogCases.fetchesEachBatchOnceForToastLookups |
| [kafka-14](kafka-14.md) | C | open, no fix tried | none; the fault case `truncated-idle-partition` |
| [kafka-15](kafka-15.md) | D | fixed | DebeziumTopicCases.resumesTableWithMostColumns |
| [kafka-16](kafka-16.md) | B | fixed | OverwrittenVersionsTest.keepsReleasedVersionsAcrossProjectionsButNotHistories |
| [kafka-17](kafka-17.md) | E | fixed | PartitionLogTest.forgetsOpenTransactionThatNewLeaderLacks |
| [kafka-18](kafka-18.md) | B | fixed | DebeziumTopicCases.keepsInitialValueOfAddedColumnInSecondReadOfLog |
| [kafka-19](kafka-19.md) | D | fixed | DebeziumTopicCases.staysCompleteIfLateTruncationCoversTrimmedRecords |
| [kafka-20](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [kafka-21](kafka-2.md) | E | fixed | ReplicatedTopicCases.leavesLeaderThatHasLostController |
| [kafka-22](kafka-22.md) | D | fixed | RecordFormatTest.makesRecordWithExcessivePaddingUndecodable |
| [kafka-23](kafka-23.md) | C | fixed | TopicVerdictTest.findsDamageBesideEncodedValue |
| [load-1](load-1.md) | B | fixed | FindingRuleTest.mergesAFindingWhoseGroupReturnsFromAnOldDisk |
| [load-2](load-2.md) | C | fixed | ExplainedGapTest.callsNoYoungGapLateThatAnOpenFindingMayCover |
| load-3 | E | open, no fix tried |  |
| [load-4](record-11.md) | C | fixed | OrphanAdoptionTest.adoptsARangeFromTheBackupOfAnotherStoreWithoutItsPositions |
| [load-5](load-5.md) | E | fixed | OperatorRequestTest.listsConcurrentNotesOldestFirst |
| [network-1](network-1.md) | A | fixed | the fault case `unreachable-shard-closes-finding` |
| [network-2](network-2.md) | A | fixed | UnclaimedCopyTest.passesASkipAmongWritesThatOnlyARescanShows |
| [network-3](network-3.md) | A | open, fixed except in a shared table (`cut-loses-removal-shared`) | UnclaimedCopyTest.confirmsTheLossOfACorrectRecordThatCameAndWentWithinARound |
| [network-4](record-11.md) | C | fixed | OrphanAdoptionTest.adoptsARangeFromTheBackupOfAnotherStoreWithoutItsPositions |
| [network-5](network-5.md) | E | fixed | AuditedShardTest.leavesOnlyThePresentAgentAfterFailedLookup |
| [operator-1](operator-1.md) | A | fixed | MembershipTest.replacesTheOnlyMonitor |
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
| [postgresql-1](postgresql-1.md) | A | fixed | ServerEventVerdictTest.statesNoOldHeadAfterSenderStall |
| [postgresql-2](postgresql-2.md) | A | fixed | ServerEventVerdictTest.reportsFailingSourceScrubAndStillFindsLoss |
| [postgresql-3](core-4.md) | A | fixed | RepairProofTest.takesThePositionOfItsKeyInANewHistory |
| [postgresql-4](postgresql-4.md) | D | fixed | ServerEventVerdictTest.followsKeyThatChangesOnTheCopyFirst |
| [postgresql-5](postgresql-5.md) | B | fixed | WriteVisibilityTest.waitsUntilTheFeedPassesTheInsertPosition |
| [postgresql-6](postgresql-6.md) | B | fixed | ServerEventVerdictTest.takesSnapshotAfterPublicationIsRecreated |
| [postgresql-7](postgresql-7.md) | B | fixed | ServerEventVerdictTest.takesSnapshotAfterEnumLabelOfKeyIsRenamedButNotAdded |
| [postgresql-8](postgresql-8.md) | D | fixed | ServerEventVerdictTest.releasesFeedOfIdleReaderAtShutdown |
| [postgresql-9](postgresql-9.md) | D | fixed | SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster |
| [postgresql-10](kafka-15.md) | D | fixed | DebeziumTopicCases.resumesTableWithMostColumns |
| [postgresql-11](postgresql-11.md) | E | open, no fix tried | the fault case second-slot |
| postgresql-12 | E | open, no fix tried |  |
| [postgresql-13](postgresql-13.md) | E | fixed | ServerEventVerdictTest.decodesWritesFromBeforeRename |
| [postgresql-14](postgresql-21.md) | E | fixed | HostSelectionTest.choosesPrimaryByRecoveryState |
| [postgresql-15](postgresql-15.md) | E | fixed | ServerEventVerdictTest.matchesLowerCaseKeyByName |
| [postgresql-16](postgresql-16.md) | E | fixed | DurableSlotTest.resumesWithoutSpillingOpenTransaction |
| [postgresql-17](postgresql-17.md) | E | fixed | FleetVerdictTest.auditsOtherTablesOfCopyWhileOneIsLocked |
| [postgresql-18](postgresql-18.md) | D | fixed | ServerEventVerdictTest.readsSchemaOnceForManyPartitions |
| [postgresql-19](postgresql-19.md) | B | fixed | StandbyVerdictTest.judgesNoDifferenceOfStandbyThatIsBehindDdl |
| [postgresql-20](postgresql-19.md) | B | fixed | StandbyVerdictTest.judgesNoDifferenceOfStandbyThatIsBehindDdl |
| [postgresql-21](postgresql-21.md) | A | fixed | HostSelectionTest.choosesPrimaryByRecoveryState |
| [postgresql-22](postgresql-22.md) | E | fixed | StandbySourceTest.refusesCopyThatIsThePrimary |
| [postgresql-23](postgresql-23.md) | B | fixed | ServerEventVerdictTest.deliversUnchangedRowOfDeferrableKey |
| [postgresql-24](clients-15.md) | C | fixed | ShardedSourceTest.normalizesKeyWithTypeOfEachShard |
| [postgresql-25](postgresql-25.md) | A | fixed | ServerEventVerdictTest.namesPartitionThatIsNotSynchronized |
| [postgresql-26](postgresql-26.md) | D | fixed | DurableSlotTest.replacesSlotWhenTheServerStopsBoundingIt |
| [postgresql-27](postgresql-27.md) | D | fixed | ServerEventVerdictTest.readsKeyTypeOutsideSearchPath |
| [procedures-1](procedures-1.md) | A | fixed | StoredCheckpointTest.scansCopyAgainIfOnlyItsHashesWereRevised |
| [procedures-2](procedures-2.md) | C | fixed | NodePollerTest.showsAStoppedNodeAsDownBeforeTheNextPoll |
| [procedures-3](procedures-3.md) | D | fixed | MembershipTest.monitorThatMovedUnderItsNameIsNotReady |
| [procedures-4](K19.md) | A | fixed | FindingRuleTest.passesTheNotesToAllOfSeveralHundredHeirs |
| [procedures-5](procedures-5.md) | A | fixed | ReloadTest.keepsStateOfTrimmedLogThroughUpgradeAndAddedShards |
| [procedures-6](record-11.md) | C | fixed | OrphanAdoptionTest.adoptsARangeFromTheBackupOfAnotherStoreWithoutItsPositions |
| [procedures-7](procedures-7.md) | A | fixed | ReloadTest.reportsProblemUntilNewAgentHasHistoryOfItsPeer |
| [procedures-8](procedures-8.md) | C | open, the reader keeps its slot now, but resumes only under the same publication | the fault case `added-table-new-publication` |
| [record-12](record-12.md) | D | fixed | HeadClientTest.keepsNewClientAfterLateTimeoutOfClosedClient |
| [record-2](core-4.md) | A | fixed | RepairProofTest.takesThePositionOfItsKeyInANewHistory |
| [record-3](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [record-1](record-1.md) | A | fixed | ReplicatedTopicCases.beginsNewHistoryWhenBrokerReturnsWithOtherRecords |
| [record-14](record-14.md) | A | fixed | ExplainTest.reportsPendingWriteThatOnlyTheAuditingAgentHasRead |
| [record-13](record-13.md) | A | fixed | UnclaimedCopyTest.neverCallsKeyCorrectAfterItsSkippedDeleteLeftTheHistory |
| [record-5](operator-11.md) | A | fixed | OperatorRequestTest.storesEveryAcceptedNoteWhileItsFindingCloses |
| [record-4](record-4.md) | C | fixed | IdleShardTest.confirmsALostRecord |
| [record-9](record-9.md) | B | fixed | RecheckTest.takesNoOpenFindingAsProofOfLoss |
| [record-7](core-3.md) | C | fixed | RepairProofTest.followsASecondSkippedWriteAndOutlastsAnOutdatedRepair |
| [record-11](record-11.md) | C | fixed | OrphanAdoptionTest.adoptsARangeFromTheBackupOfAnotherStoreWithoutItsPositions |
| [record-10](core-4.md) | C | fixed | RepairProofTest.takesThePositionOfItsKeyInANewHistory |
| [record-8](record-8.md) | E | fixed | OperatorRequestTest.statesNoCountOfFindingsDuringARebuild |
| [record-6](operator-11.md) | E | fixed | OperatorRequestTest.storesEveryAcceptedNoteWhileItsFindingCloses |
| [regressions-1](regressions-1.md) | C | open, fixed for absent and extra records | the fault cases `loss-after-ddl` and `repair-after-ddl` |
| [regressions-2](regressions-2.md) | C | fixed | LagOnsetTest.takesNewOnsetForLagThatBeganDuringDowntime |
| [review-1](review-1.md) | B | fixed | ValueEqualityTest.restoresOnlyDecimalThatExpressionSelects |
| [review-2](review-1.md) | E | fixed | ValueEqualityTest.restoresOnlyDecimalThatExpressionSelects |
| [review-3](review-3.md) | C | fixed | RecordExplainerTest.appliesKeyOfReleasedAgentToAllShards |
| [stores-1](stores-1.md) | A | fixed | HostSelectionTest.leavesFormerPrimaryAndNeverReturns |
| [stores-2](stores-1.md) | A | fixed | HostSelectionTest.leavesFormerPrimaryAndNeverReturns |
| [stores-3](stores-3.md) | B | fixed | HostSelectionTest.discardsSubscriptionWatermarkOfLostWal |
| [stores-4](stores-1.md) | A | fixed | HostSelectionTest.leavesFormerPrimaryAndNeverReturns |
| [stores-5](stores-5.md) | C | fixed | CombinedWatermarkSourceTest.readsOtherServersWhileOneHangs |
| [stores-6](stores-6.md) | C | fixed | HttpWatermarkConnectorTest.isolatesFailureOfOneShard |
| [stores-7](stores-7.md) | A | fixed | SubscriberVerdictTest.followsOriginOfDisabledSubscription |
| [stores-8](stores-8.md) | A | open, the finding now stays open with its note, but the new shard's finding lacks that note | RepairProofTest.keepsARemovedKeyUntilNoOtherShardLacksIt |
| [stores-9](stores-9.md) | C | fixed | MovedRowVerdictTest.findsLostRowWhileOtherTableIsUnreadable |
| [stores-10](stores-10.md) | A | fixed | DefaultSettingsTest.findsFlushedLossOfVerifiedRecordWithoutWal |
| [stores-11](stores-11.md) | B | fixed | fault case example-plugin-locale |
| [tools-1](tools-1.md) | A | fixed | BackupCommandsTest.keepsABackupWhoseNotesTheMonitorsLack |
| [tools-2](postgresql-8.md) | C | fixed | ServerEventVerdictTest.releasesFeedOfIdleReaderAtShutdown |
| [tools-3](postgresql-9.md) | D | fixed | SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster |
| [tools-4](tools-4.md) | C | fixed | BacklogTest.agesARewrittenKeyByTheIntervalOfASlowdown |
| [tools-5](tools-5.md) | C | fixed | ServerEventVerdictTest.keepsTemporarySlotWhenThePasswordChanges |
| [tools-6](tools-6.md) | E | fixed | BackupCommandsTest.restrictsAnExistingExportFileToItsOwner |
| [tools-7](tools-7.md) | E | fixed | OperatorRequestTest.removesThePauseOfARemovedView |
| [tools-8](tools-8.md) | C | fixed | FindingRuleTest.keepsTheFirstSeenTimeOfAKeyThatAnotherSeedRenumbers |
| [tools-9](tools-9.md) | E | fixed | CertificateValidityTest.refusesAKeyOnACurveThatNoHandshakeSupports |
| [tools-10](tools-10.md) | E | fixed | ClientCommandsTest.triesTheNextMonitorIfOneLacksTheViewOrTheToken |
| tools-11 | E | open, no fix tried |  |
| [tools-12](postgresql-8.md) | C | fixed | ServerEventVerdictTest.releasesFeedOfIdleReaderAtShutdown |
| [tools-13](tools-13.md) | E | fixed | ConfigWatcherTest.loadsTheFileAgainAfterItsModeChanges |
| [K1](kafka-1.md) | A | fixed | SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition |
| [K2](K2.md) | A | fixed | AmbiguousLagTest.takesAKeyForUndecidableWhoseSupersededTombstoneWasRemoved |
| [K3](K3.md) | A | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| K4 | A | open, no fix tried |  |
| [K5](K5.md) | A | fixed | UnclaimedCopyTest.callsASkipOverdueThatNoLaterWritePasses |
| [K6](K6.md) | A | impossible to fix | UnloggedChangeTest.reflectsATrailingWriteWithoutWalBeforeItsFlush |
| [K7](K7.md) | A | fixed | RecoveryTest.readsWalBehindDamageThatResemblesItsEnd |
| [K8](K8.md) | A | open, no fix tried | KafkaLogFilesTest.reportsFlippedBitInOverwrittenRecord |
| K9 | A | open, no fix tried |  |
| [K10](K10.md) | A | open, no fix tried | MappingTest.findsValueThatOnlyMultiFieldLacks |
| [K11](postgresql-2.md) | A | fixed | ServerEventVerdictTest.reportsFailingSourceScrubAndStillFindsLoss |
| K12 | A | open, no fix tried |  |
| [K13](K13.md) | A | fixed | EvidenceClockTest.addsEachSuspensionToTheAgeOfEarlierEvidenceOnly |
| [K14](core-1.md) | A | fixed | RetainedScopeTest.confirmsARecordThatReturnsAfterItsDeleteLeftTheHistory |
| K15 | A | open, no fix tried |  |
| [K16](K16.md) | A | open, fixed for notes; a finding can still lose its ID | OperatorRequestTest.confirmsNoNoteThatOneOldDiskCouldLose |
| K17 | A | open, no fix tried |  |
| [K18](operator-4.md) | A | fixed | StoredFormatTest.writesVersionsThatEarlierReleasesRefuse |
| [K19](K19.md) | A | fixed | FindingRuleTest.passesTheNotesToAllOfSeveralHundredHeirs |
| [K20](K2.md) | B | fixed | AmbiguousLagTest.takesAKeyForUndecidableWhoseSupersededTombstoneWasRemoved |
| K21 | B | open, no fix tried |  |
| [K22](simulation-1.md) | B | open, reproduced | SimulationTest, one test for each ID (expected to fail) |
| K23 | B | open, no fix tried |  |
| [K24](K24.md) | B | open, no fix tried | none; two attempts did not show it reliably |
| [K25](K25.md) | B | impossible to fix | PlacementTest.placesRecord |
| [K26](K26.md) | B | fixed | RocksDbConnectorTest.takesNoStoredPositionAsProofOfEarlierWrites |
| K27 | B | open, no fix tried |  |
| K28 | B | open, no fix tried |  |
| K29 | B | open, no fix tried |  |
| K30 | B | open, no fix tried |  |
| [K31](K31.md) | B | open, narrowed by the fix of indexes-2 | RefreshTest.claimsNoUnlistedWriteThatNestedObjectsOutnumber |
| K32 | B | open, no fix tried |  |
| K33 | B | open, no fix tried |  |
| [K34](K38.md) | B | open, assessed; needs the protocol and checkpoints of 6105ff6 | fault case manual/upgrade-from-first-release |
| [K35](K35.md) | C | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K36](simulation-1.md) | C | open, reproduced | SimulationTest, one test for each ID (expected to fail) |
| K37 | C | open, no fix tried |  |
| [K38](K38.md) | C | open, assessed; needs the protocol and checkpoints of 6105ff6 | fault case manual/upgrade-from-first-release |
| [K39](K38.md) | C | open, assessed; needs the protocol and checkpoints of 6105ff6 | fault case manual/upgrade-from-first-release |
| K40 | C | open, no fix tried |  |
| K41 | C | open, no fix tried |  |
| K42 | C | open, no fix tried |  |
| K43 | C | open, no fix tried |  |
| K44 | C | open, no fix tried |  |
| K45 | C | open, no fix tried |  |
| K46 | C | open, no fix tried |  |
| K47 | C | open, no fix tried |  |
| K48 | C | open, no fix tried |  |
| [K49](core-13.md) | C | fixed | LargeBackupTest.prefersItsFileToANewerBackup |
| K50 | C | open, no fix tried |  |
| K51 | C | open, no fix tried |  |
| K52 | C | open, no fix tried |  |
| [K53](K53.md) | C | open, reproduced | TtlTest.callsWrongContentOfAnExpiredRecordCorruptWhileItsHistoryIsKept |
| [K54](K54.md) | D | open, fixed for old disks on a minority | RecoveryRuleTest.recognizesALogWhoseTermNoRecoveredMonitorKnows |
| [K55](operator-7.md) | D | fixed | StorageRepairTest.appendsAgainAfterTheEndOfAFileIsDamaged |
| [K56](K56.md) | D | fixed | DeadConnectionTest.electsALeaderAfterTheConnectionsOfBothVotersWentSilent |
| [K57](K57.md) | D | fixed | FatalErrorHandlerTest.stopsAProcessWhoseHeapStaysExhausted |
| [K58](K58.md) | D | open, a run of 23 minutes could not tell slow growth from warm-up |  |
| K59 | D | open, no fix tried |  |
| [K60](postgresql-9.md) | D | fixed | SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster |
| K61 | D | open, no fix tried |  |
| [K62](K62.md) | D | open, fixed for a throttled RocksDB reader | RecoveryTest.releasesDeletedWalFilesWhileIdle |
| [K63](K63.md) | D | fixed | HistoryTrimmerTest.releasesHistoryOfSilentCopyOnlyAfterSizeLimitHasPassedIt |
| [K64](K64.md) | D | fixed | CertificateValidityTest.refusesARemovedMonitorOnItsOpenConnection |
| [K65](K65.md) | D | open, assessed |  |
| [K66](K66.md) | D | open, assessed; no secret default is possible |  |
| K67 | E | open, no fix tried |  |
| K68 | E | open, no fix tried |  |
| K69 | E | open, no fix tried |  |
| [K70](K70.md) | E | open, narrowed; heirs of a range are still chosen by position | FindingRuleTest.passesNoNoteToAFindingOutsideTheRange |
| [K71](K71.md) | E | fixed | RecheckTest.namesSuccessorOfMergedFinding |
| K72 | E | open, no fix tried |  |
| [K73](K73.md) | E | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K74](K73.md) | E | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| [K75](K73.md) | E | fixed | SimulationTest.keepsEveryInvariantForEarlierFailures |
| K76 | E | open, no fix tried |  |
| K77 | E | open, no fix tried |  |
| K78 | E | open, no fix tried |  |
| [K79](K79.md) | C | fixed | SourceSnapshotTest.keepsKindsAndPositionsOfUnconfirmedGaps, keepsKindsAndPositionsOfFindings |
| K80 | E | open, no fix tried |  |
| K81 | E | open, no fix tried |  |
| K82 | E | open, no fix tried |  |
| K83 | E | open, no fix tried |  |
| K84 | E | open, no fix tried |  |
| [K85](K85.md) | E | open, the wait for a peer that does not answer is now 6 s instead of 15 s | TransferRequestTest.stopsWaitingAfterSecondUnansweredCall |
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
| [K97](K97.md) | E | not a bug | RecoveryTest.withholdsTheViewShardsOfAnAbsentAgentWhenEveryDiskLostTheirFindings |
| [K98](K98.md) | E | fixed | ServerEventVerdictTest.readsBytesThatAreNoUtf8 |
| K99 | E | open, no fix tried |  |
| [web-1](web-1.md) | D | fixed | ScenarioIT.printsThreeAnswersInDemo |
| [web-2](web-2.md) | C | fixed | WebUiScreensTest.blamesOnlyTheLinkThatFailedForUnknownKey |
| [web-3](web-2.md) | C | fixed | WebUiScreensTest.blamesOnlyTheLinkThatFailedForUnknownKey |
| [web-4](web-4.md) | A | fixed | WebUiScreensTest.marksRecordOutdatedWithinMaxVerdictAge |
| [web-5](web-5.md) | C | fixed | WebUiScreensTest.keepsDraftOfClosedFindingAndDropsFilterOfLeftPage |
| [web-6](web-6.md) | C | fixed | VerdictTest.keepsAgeOfFailureAcrossRestartOfCopyAgent, LagOnsetTest.keepsOnsetOfLagAcrossRestart |
| [web-7](web-5.md) | E | fixed | WebUiScreensTest.keepsDraftOfClosedFindingAndDropsFilterOfLeftPage |
| [web-8](web-8.md) | E | fixed | IncidentsTest.listsOnlyFindingsAndViewShardsOfOneIncident, WebUiTest.filtersAndPagesThroughManyViewShardsAndFindings |
| [postgresql-28](postgresql-28.md) | B | fixed | DurableSlotTest.statesNoHeadFromLostCommitsAfterRestore |
| [indexes-27](indexes-27.md) | A | fixed | ServedIndexTest.refusesLiveDocumentOfShardThatTheSourceLacks |
| [indexes-28](indexes-28.md) | A | open, only scans after every compaction would find it | RecoveryTest.reflectsSingleDeleteThatWasFlushedBeforeFirstRead |
| [agent-1](agent-1.md) | D | fixed | PeriodicThreadTest.continuesAfterStepSetsInterruptFlagOrIsInterrupted |
| [api-12](api-12.md) | E | fixed | ResponseBudgetTest.refusesPostOnlyBeforeItRuns |
| [api-13](api-6.md) | A | fixed | ShardedSourceTest.normalizesKeyWithoutReadingTablesWhoseKeysHaveOneTextForm, ExplainTest.searchesConvertedKeyAlsoIfAnotherShardHasTypedText |
| [simulation-1](simulation-1.md) | A | open, reproduced | SimulationTest, one test for each ID (expected to fail) |
| [simulation-2](simulation-1.md) | C | open, reproduced | SimulationTest, one test for each ID (expected to fail) |
