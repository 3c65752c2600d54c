# Changed checks of the storage engine and the write path

| Check | Change | Reason |
|---|---|---|
| `FullDiskModelTest` | The model applies `WriteRule.decideWrite` instead of the plain join. It still compares whole vectors. | A client's delete now records the removal of its writer's earlier value, which the join alone does not. |
| `BulkWritesTest.laterBoundOfARetryKeepsItsStampAcrossAPowerLoss`, now `laterLifetimeOfARetrySurvivesAPowerLoss` | Expects exactly the later attempt, instead of two stamps. | Attempts of one write join by their maximum, so no tombstone carries the later stamp. |
| `DirectRequestTest`, `RefusedWriteTest` | Send a batch of one. The expectations are unchanged. | `DirectService.write` is gone. |
