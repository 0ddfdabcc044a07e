# A follower dissented for good over an application that it omitted

**Found by.** A model that tested the operator's tools at 4d36357a (ops-4).

**How it showed.** A follower's copy of one application got a height wrong, and its operator took that application off `only_applications`. The follower stayed `dissenting`, and refused every submission.

**Cause.** Every replica loaded its saved dissent, and only its driver can end that. An omitted one has no driver.

**Fix.** An omitted replica does not load it. It stays saved, and counts again once the application runs here. To skip omitted ones wherever a dissent is read would have taken four places.

**Cost.** None.

**Test.** `TestAFollowerDoesNotDissentOverAnApplicationThatItOmits`.
