# `Terms` went on waiting for a link that had come

**Found** by CI at 35f00689, where `TestALargeLinkArrivesOnceOverASlowLine` failed. Repeated, it failed 53 times in 150, by the order in which the client draws its endpoints.

**Cause.** A call that needs a link waits while another's reply flows. When that reply had brought the link, the call waited on, for a liar who still trickled, and then began a download of its own.

**Fix.** The wait ends when the client has gained a link, and `Terms` then asks without links first. The test is unchanged, and passed 450 times in 450.
