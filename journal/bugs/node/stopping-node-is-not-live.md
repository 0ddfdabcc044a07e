# A node that was stopping answered its liveness probe with 503

The gate refuses every call once the server stops, and did so for `/livez` in the moment before the port closed. A supervisor may kill a process for that. The gate now answers that probe itself.
`TestANodeThatIsStoppingIsLiveAndNotReady` shows it. The fix costs nothing.

**Found by.** The record does not say who found it, or how.
