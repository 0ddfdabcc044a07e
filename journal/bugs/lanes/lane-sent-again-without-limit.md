# A peer could have a whole lane sent again ten times a second

**How it showed.** A peer that kept closing the connection for batches was sent 95 copies of the unordered lane in 9.5 s, outside every rate.

**Found by.** The review of b06c467, by reading the lanes.

**Cause.** The lane is sent again whenever a link may have lost batches, and the peer decides how often that is.

**Fix.** One peer is sent the lane again at most once a second. A loss within that second is made up for when it ends.

**Test.** `TestAPeerThatKeepsHangingUpIsSentTheLaneOnceASecond`.

**Cost.** An honest peer whose link fails twice within a second gets the batches up to a second later, or fetches them.
