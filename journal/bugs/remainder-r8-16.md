# remainder-r8-16: A step of the leading monitor's clock by over 30 days expires the incident history

- IDs: remainder-r8-16
- Severity: C
- Status: fixed
- Test: IncidentMergerTest.keepsEndedIncidentsWhileTheLeadersClockIsAYearAhead

Known by reading; it remains of [record-r8-5](record-r8-5.md).

**Fix.** The limit of age is removed; the limit of 8 MiB already bounded the history. The test replaces one that expected the expiry after exactly such a step.

**Rejected.** An expiry that follows the clock at a bounded rate needs another replicated field, and frees nothing that the bound on size does not.

**Cost.** A quiet cluster's backups grow to up to 8 MiB of incidents.
