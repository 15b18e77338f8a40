# record-r10-11: After an agent's pause, its PostgreSQL feed can stand still for about as long again

- IDs: record-r10-11
- Severity: C
- Status: open
- Test: none yet
- Cases: `feed-after-agent-pause`

Found by a model-run test of 18d487a9, as late closings in seed 10101 of the independent check.

- **Trigger:** A copy or source agent is paused for 11 to 20 s, while the server commits small transactions
- **What happens:** The view stays `evidence_expired` for 5 to 16 s after the agent continues. It takes 1.3 s otherwise
- **Promise:** F3, and P2's 60 s, whose clock runs again once the agent does
- **Repeats:** 8 of 18 pauses of a copy agent on busy cores, and none of 18 in two other set-ups. 1 of 8 pauses of a source agent. 04327ffc took 8 s once. Pauses of 1 s passed
- **Cause:** Inferred. Small segments exhaust the memory of the feed's fixed receive buffer before its window closes, so the kernel drops one. The server sends it again only when its retransmission timeout
  ends, which has doubled throughout the pause. Plain sockets with that traffic stalled for 7 s after a pause of 8 s: 3 of 50 with 8 KiB, 1 of 50 with 64 KiB, and 1 of 50 with segments of
  1,448 bytes. `ss` showed that state in one of them; it was not captured in an agent. Raising the buffer during the stall did not end it
