# A valid megablock could be too large for any client, and cost its node gigabytes

**How it showed.** After an outage of twelve applications, one height settled 306 MiB. The Go client takes 256, so `Megablocks` ended there at every attempt. Three requests for it in JSON cost the node 5 GiB.

**Found by.** The review of b06c467, by pausing the applications of a real node.

**Cause.** A height may settle the backlog of every application, and a reply held the whole of it.

**Fix.** A reply takes no further part once it has 64 MiB, and names the part to go on from. History reads no more than that. The client verifies each page before it asks for the next, with fresh tries, since a node may make it pay off a debt in between.
It refuses a page that is short without need. Only two replies of over 16 MiB are built at once. A higher limit in the client would have given liars that much too, and no limit fits 64 applications.

**Tests.** `TestTheClientCanReadTheMegablockThatEndsAnOutage`, `TestALargeMegablockComesInPagesAndFewAtOnce` and `TestAMegablockOfSeveralPagesIsReadAndFollowed`.

**Cost.** The API has four new fields. A caller that does not set `paged` is refused a megablock of more than a page, where it got up to what it could take.
