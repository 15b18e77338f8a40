# K51: a finding closes late while the only source agent rebuilds on busy cores

- IDs: K51
- Status: open, not reproduced; no fix tried
- Test: generated scenario 113 on busy cores; no expected failure, since it depends on CPU time

Found by a model-run generated scenario, before the gap table. One source agent was down, and the other was `rebuilding`
for 19 s after it was ready. The seed later passed on twelve cores, and has not been rerun since.

**Cause.** Not established. No round can prove a repair while the only source agent rebuilds. Why that took 19 s is unknown; a build shared the cores.
