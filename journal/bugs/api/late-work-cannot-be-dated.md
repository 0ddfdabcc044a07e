# A kept megablock could not be read once the height that ordered its work was pruned

**How it showed.** After a long outage of an application, the client failed on the height that ended it: "the time of height 2: pruned".

**Found by.** The review of b06c467, with a test of the client.

**Cause.** The client dates late work by the certificate of the height that ordered it. History keeps that for as long as it keeps the megablock, but `GetRoots` refused every height below the oldest.

**Fix.** With `of_segment`, `GetRoots` serves every certificate that history has. Other reads still agree on which height is the oldest. Sending them along with the megablock would have added up to a window of certificates to one reply.

**Test.** `TestAMegablockThatSettlesOldWorkCanBeReadWhileItIsKept`. The fix costs one field of a request.
