# web-8: the links of an incident list the findings of others

- IDs: web-8
- Status: fixed
- Test: IncidentsTest.listsOnlyFindingsAndViewShardsOfOneIncident, WebUiTest.filtersAndPagesThroughManyViewShardsAndFindings, IncidentPagesTest.listsOneOfTwoOutagesAlsoAfterARestartOfTheAgent

Found by a model-run test of 73584b5f. The list had 64 findings instead of 63.

**Cause.** The links filtered only by view and host, and only if the incident had just one.

**Fix.** `/findings` and `/status` take the parameter `incident`, which the links of a `MISSING` incident use. Another incident is named by its first view-shard, if it shares its status and reason with a second one.

**Cost.** Such a list groups all verdicts for each request.
