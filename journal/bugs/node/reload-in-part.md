# A faulty configuration was applied in part, and a newly listed certificate stayed refused

**Found by** a model-run test of access at 5083a1bd (access-4 and access-3).

**In part.** A file that turned TLS on and dropped a follower was called faulty, and the follower was disconnected. Each setting was applied as it was checked. Now all are checked first (`TestFollowersComeAndGoWithoutARestart`).

One case of the find stays on purpose. A file without its last member has the node serve nobody, although it counts as faulty. A truncated file cannot be told from one whose operator has removed that member,
and to change nothing would leave a revoked credential working. `TestMembersAndCertificatesChangeWithoutARestart` has always demanded that, and the handbook now says it.

**The certificate.** A node asks for certificates only while some member has one. An earlier connection has none, nor has a session that resumes it. Such sessions now have ticket keys of their own,
and a refusal closes a connection that has shown no credential (`TestAClientIsServedSoonAfterItsCertificateIsListed`). So one call on an old connection is still refused.
