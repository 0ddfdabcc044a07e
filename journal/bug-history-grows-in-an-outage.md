# History grows without bound while an application is down (open)

Pruning spares every height that an application has yet to make durable, and the heights whose work waits for it. At full load that is 25 GB an hour, until the node stops. Nothing is lost.

[growth.md](growth.md) says why pruning regardless would lose data. A sound fix keeps only the heights that hold work of that application, and lets it step over the rest.
But history and the batch log free only what lies below one floor, the cuts whose work waits would have to be copied, and the driver and the backfill would have to cross such holes. That was judged too large a change to make safely, and was not tried.

**Test.** `TestHistoryStaysBoundedWhileAnApplicationIsDown`, which is expected to fail.
