# Unconfirmed leads

Model-run tests saw each of these once, without a control. They have no ID.

- **The fault case `fenced-primary`** passed twice while it saw only `no_quorum`, so it may prove nothing.
