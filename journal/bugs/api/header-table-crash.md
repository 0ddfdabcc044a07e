# One connection could crash any node by resizing its header table

**How it showed.** A stranger asked for `/livez` and switched `SETTINGS_HEADER_TABLE_SIZE` between requests. The process ended within 0.2 s with a concurrent map write, even where only members were served.

**Found by.** The review of b06c467, by comparing Go's bundled HTTP/2 with that of `golang.org/x/net`.

**Cause.** The HTTP/2 server in Go 1.26.8 resizes its header encoder on one goroutine while another encodes with it.

**Fix.** The API uses the server of `golang.org/x/net`, which puts the change off until the next write. It reads the same `HTTP2Config` and timeouts, and TLS still ends at the door, so both plain and secure connections get it.
It gives back a body's window when the handler reads or closes the body, and only once, which is what the door assumes. It also counts each name in a `Trailer` header as a header; 1,230 of those had cost far more than their 4 KiB.
But it gives them a limit of their own, and a flood with both limits full took 2.8 GiB. So the gate resets any request that announces trailers.

**Tests.** `TestAStrangerCannotCrashANodeByResizingItsHeaderTable`, and over TLS `TestAnnouncedTrailersCountAsHeaders`.

**Cost.** None that we know of; speed was not measured. Built with Go 1.27, that package hands over to the standard server again, so these tests matter at that upgrade.

`TestTheWindowOfABodyIsGivenBackOnceThoughItsStreamIsReset` guards the window. With the bundled server it fails within a few requests.
