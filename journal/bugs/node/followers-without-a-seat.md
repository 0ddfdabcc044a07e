# Followers got no feed although there was room

**Found by** a model-run test of access at 5083a1bd (access-1 and access-5), and [an earlier one](../../runs/attack-on-followers-and-reads.md) (K64 and K96).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Listing a follower that had a pass cut it off. | The validator took it for no visitor, and parsed an empty pass. | A listed follower is told that it is seated, and uses no seat. | `TestAFollowerWithAPassMayAlsoBeListed` |
| Four followers without `--mesh` left none for a fifth, with half the seats empty. | Those seats were kept for followers that feed others. | They are lent until such a one asks. A follower's first seat also displaces another's second. | `TestWhoYieldsASeat` |
| One member could take all of a follower's seats, and two all of a validator's. | Seats went to whoever came first. A renewal could also change the member unchecked. | A member with two more than the newcomer's yields one. | The same |
| Blame for a source's last answer could ban its successor. | Blame names a slot. | A slot's new source is not banned in its first 2 s. | `TestLateBlameSparesTheNextSource` |

As many members as a node has seats can still fill it with followers that feed nobody.
