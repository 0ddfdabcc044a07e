# Watches took all of a page's connections, and hung on a silent one

Models found both at 4d36357a. In outside-6, six watches took the six connections that a browser has to a node without TLS, and a payment timed out. In the other, a watch by HTTP/1.1 waited for good on a connection that a proxy had forgotten.

A watch's stream can resume at any height, so it is now opened for one turn at a time. A turn ends after 25 s of silence. In a browser, two streams to an `http:` origin have a turn at once, and one that has brought a height gives way after 100 ms if others wait.
Merging a client's watches into one stream was rejected, since they start at different heights and are read at different speeds.

With more than two watches on such an origin, each is late by up to 100 ms and a round trip for every two others. Other tabs are not counted. While the chain stands, each stream is opened anew every 25 s.

Tests, in `sending.test.ts`: "a page's watches take turns on two connections, and miss no height", and "a watch goes on when its connection has fallen silent".
