# Bugs: lanes

<!-- Generated by journal/index. -->

- [bad-hand-offs-cost-nothing](bad-hand-offs-cost-nothing.md): Hand-offs with wrong signatures cost their sender nothing
- [cut-off-validator-took-followers-payments](cut-off-validator-took-followers-payments.md): A validator that was cut off went on admitting what followers passed on
- [expired-hand-offs-filled-a-lane](expired-hand-offs-filled-a-lane.md): Expired hand-offs used up an honest lane's room at its peers
- [far-links-never-open](far-links-never-open.md): No link was made over delays of more than 1.25 s
- [far-links-reset-each-other](far-links-reset-each-other.md): The two ends of a far link reset each other for ever
- [flooded-lane](flooded-lane.md): A validator that flooded its own lane delayed other applications
- [hand-off-keeps-its-message](hand-off-keeps-its-message.md): An admitted transaction kept its whole message in memory
- [lane-outruns-its-links](lane-outruns-its-links.md): A lane admitted more than its links carry
- [lane-sent-again-without-limit](lane-sent-again-without-limit.md): A peer could have a whole lane sent again ten times a second
- [large-batches-fill-cuts](large-batches-fill-cuts.md): A few lanes with the largest batches kept the others out of every cut
- [large-batches-starve-verification](large-batches-starve-verification.md): The largest batches of a third kept honest lanes from being verified
- [mixed-floods-made-larger-cuts](mixed-floods-made-larger-cuts.md): Flooding lanes got larger cuts by sending a mix
- [one-seal-paid-many-times](one-seal-paid-many-times.md): One seal paid any number of times
- [weight-of-many-legs](weight-of-many-legs.md): Limits by weight counted a quarter of what small bundles take in memory
