# A test of whom to ask depended on the machine's speed

**Found** by a crowded run of CI at c7720886: `TestAPeerThatLiedElsewhereIsAskedLastButNotNever` got its second reply from the liar.

**Cause,** by reading: it used real sockets, and once an honest peer is late the node rightly asks the liar too.

**Fix.** It runs in fake time, with the same demands. It passed 100 times in 100, and failed 10 in 10 when the peer was not charged with the lie.
