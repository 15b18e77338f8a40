# remainder-r8-16: A step of the leading monitor's clock by over 30 days expires the incident history

- IDs: remainder-r8-16
- Severity: C
- Status: open
- Test: none yet

Known by reading; it remains of [record-r8-5](record-r8-5.md).
