# A founder with an empty disk never returned

**How it showed.** One validator had founded the network, and the council had added three. With an empty disk it stayed at height 0, and refused them as strangers.

**Found by.** A model-run test of the core at 5083a1bd (core-2).

**Cause.** Its genesis names no other address, so it had nobody to ask for links.

**Fix.** A validator names its port in its TLS certificate. A node that turns such a key away notes that port at the dialler's host, and asks there for links, which prove themselves.

**Cost.** A stranger can make a node that is behind dial a port of the stranger's own host. Behind a NAT, it still takes `mesh.seeds`.

**Tests.** `TestAFounderWithAnEmptyDiskLearnsOfTheValidatorsThatDialIt`.
