# Bugs: consensus

<!-- Generated by journal/index. -->

- [blackout-test-withheld-the-new-key](blackout-test-withheld-the-new-key.md): A test of a blackout never gave a validator its new key
- [damaged-proof-accuses-another](damaged-proof-accuses-another.md): A damaged proof of equivocation accused another validator
- [damaged-proof-shows-another-height](damaged-proof-shows-another-height.md): A damaged proof of an equivocation showed another height
- [damaged-record-passes-for-torn](damaged-record-passes-for-torn.md): A damaged record passed for a torn one, and an honest key signed twice
- [dead-follower-halts-the-chain](dead-follower-halts-the-chain.md): A dead follower halted a chain whose validators all ran
- [dropped-before-its-last-height](dropped-before-its-last-height.md): A validator that missed the last height of its keys never said that they had retired
- [expired-file-paid-while-the-time-was-late](expired-file-paid-while-the-time-was-late.md): An expired payment applied while the chain's time was late
- [fail-back-signs-twice](fail-back-signs-twice.md): A validator that failed back from a spare machine signed twice
- [failed-rounds-filled-the-disk](failed-rounds-filled-the-disk.md): While rounds kept failing, one faulty proposer could fill every validator's disk
- [false-builder](false-builder.md): A proposer could name another validator as the builder of its megablock
- [first-signature-forgotten](first-signature-forgotten.md): Damage to two files could hide a key's first signature
- [fork-advises-emptying](fork-advises-emptying.md): A node on the other side of a fork advised emptying its data
- [grant-halts-tmkms](grant-halts-tmkms.md): A grant made tmkms refuse the next precommit
- [halts-looked-at-again](halts-looked-at-again.md): Halts and alarms that were looked at again, and stay
- [halts-that-stay](halts-that-stay.md): Three halts of consensus, of which two stay
- [hanging-signer-passes-for-voting](hanging-signer-passes-for-voting.md): A validator whose signer's disk hung said that it voted
- [honest-opening-called-a-lie](honest-opening-called-a-lie.md): A late recovery called an honest validator a liar
- [horcrux](horcrux.md): Restarting one Horcrux cosigner could stall a validator for good
- [keys-on-another-disk](keys-on-another-disk.md): A change of keys ended a node whose keys were on another file system
- [late-conflicts-unreported](late-conflicts-unreported.md): Conflicting signatures reached every validator, and none reported them
- [launch-counts-as-a-reboot](launch-counts-as-a-reboot.md): Under the unit, a launch needed five sixths of the power
- [leaving-witness-not-awaited](leaving-witness-not-awaited.md): A rolled-back validator did not wait for a witness that was leaving
- [lock-without-its-polka](lock-without-its-polka.md): A damaged justification left a lock that nothing could release
- [lone-waiting-key-overwrites](lone-waiting-key-overwrites.md): One missing file made a start overwrite the consensus key
- [lull-began-anew-on-a-slow-network](lull-began-anew-on-a-slow-network.md): On a slow network, the heights that order nothing began anew
- [machine-that-gave-way-stayed-silent](machine-that-gave-way-stayed-silent.md): The machine that had given way to its twin stayed silent for good
- [many-validators](many-validators.md): With 313 validators or more, every proposer panicked
- [minority-does-not-stop-a-height](minority-does-not-stop-a-height.md): A height commits although an honest minority has another result
- [move-to-a-wrong-address](move-to-a-wrong-address.md): A third that moved to wrong addresses halted the chain
- [next-key-counts-itself](next-key-counts-itself.md): A key that was yet to start vouched to itself
- [next-key-vouches](next-key-vouches.md): A key that was yet to start vouched for the one in force
- [no-recovery-below-a-change-of-keys](no-recovery-below-a-change-of-keys.md): No recovery from a follower that stopped below a change of keys
- [node-key-named-the-operator](node-key-named-the-operator.md): A thief of a node key could name the validator's operator
- [old-machine-answers-for-its-successor](old-machine-answers-for-its-successor.md): An old machine answered for its successor
- [old-reboot-waits-for-a-newcomer](old-reboot-waits-for-a-newcomer.md): A reboot that was long over halted the chain when a validator was added
- [operator-names-a-followers-key](operator-names-a-followers-key.md): One operator could keep every validator, and a follower, from starting
- [overlap](overlap.md): Why `overlap.json` fails: its quorum needs the slow links, and then every copy
- [planned-fail-back-forks](planned-fail-back-forks.md): The handbook's move to a spare and back could fork the chain
- [quorum-key-forks-after-a-fail-back](quorum-key-forks-after-a-fail-back.md): A key that is a quorum by itself forked the chain after a fail-back
- [ran-alone](ran-alone.md): A validator that had once run alone could not join its network by the advice that it gave
- [reboots-before-a-move](reboots-before-a-move.md): Reboots at the last height before a move halted the chain
- [record-written-back](record-written-back.md): A backup that was written back in place passed for the signer's record
- [recovered-with-only-odd-turns](recovered-with-only-odd-turns.md): A recovered validator with nearly all the power can fail round after round
- [recovery-beside-a-bare-certificate](recovery-beside-a-bare-certificate.md): A recovery halts at a height of which a follower has only the certificate
- [recovery-in-forgotten-rounds](recovery-in-forgotten-rounds.md): After a recovery, a local key signs again in rounds that every validator has forgotten
- [recovery-past-a-follower](recovery-past-a-follower.md): A recovery of the signers went on from an older block, although a follower had the newest
- [remote-signer-ahead-of-a-recovery](remote-signer-ahead-of-a-recovery.md): A remote signer that was a height ahead halted a recovery without a word
- [remote-signer-kept-out](remote-signer-kept-out.md): Idle connections kept a remote signer out
- [remote-signer-restarted](remote-signer-restarted.md): A remote signer that was restarted promptly was turned away as another signer
- [remote-signer-rounds-ahead](remote-signer-rounds-ahead.md): A recovery opened in a round that its remote signer had passed
- [reopening-waited-for-a-silent-validator](reopening-waited-for-a-silent-validator.md): A motion stopped the chain for 15 s, or for good, beside a silent validator
- [restart-without-a-memo](restart-without-a-memo.md): Two ways in which a plain restart found no memo, and halted the chain
- [restored-newcomer-signs-twice](restored-newcomer-signs-twice.md): A validator that was restored to before it had power signed twice
- [retired-keys-called-cut-off](retired-keys-called-cut-off.md): A validator with replaced keys said that it was cut off
- [retiring-key-vouches](retiring-key-vouches.md): A key in its last height vouched for its successor, and the chain forked
- [return-over-slow-links-at-short-heights](return-over-slow-links-at-short-heights.md): A return over slow links never ends at 50 ms heights
- [rollback-that-nobody-shows](rollback-that-nobody-shows.md): A rolled-back key signed again what no witness showed
- [rolled-back-disk](rolled-back-disk.md): A validator whose disk was rolled back signed twice before its witness had answered
- [roster-that-returns](roster-that-returns.md): A returning validator panicked once a roster had changed and changed back
- [said-voting-and-cast-no-vote](said-voting-and-cast-no-vote.md): A validator said that it voted, and cast no vote for 15 s
- [second-keys-equivocation-unreported](second-keys-equivocation-unreported.md): An equivocation by a validator's next key was not reported
- [session-ended-without-a-reason](session-ended-without-a-reason.md): A node that learnt of an era late stopped "without a reason"
- [short-book-bounds-an-abstention](short-book-bounds-an-abstention.md): A wiped validator fixed its abstention by a book that lacked a charter
- [signer-port-open-to-all](signer-port-open-to-all.md): By default a flood could keep a remote signer out
- [slow-clocks-stopped-the-time](slow-clocks-stopped-the-time.md): Slow clocks stopped the chain's time, so an expired payment applied
- [slow-return-in-late-rounds](slow-return-in-late-rounds.md): A validator that restarted at the first height, with an application away, held up a chain that needed it
- [small-validators-cost-minutes](small-validators-cost-minutes.md): Small validators that were down made a height take minutes
- [stale-node-passes-for-current](stale-node-passes-for-current.md): A node passed off an ever older height as the newest
- [stale-time-after-a-halt](stale-time-after-a-halt.md): As a halt ended, an expired file paid, and new payments were booked before the halt
- [stale-verdict-after-a-halt](stale-verdict-after-a-halt.md): A payment applied 27 s after its deadline, in a block that nobody had voted for
- [stall-seen-late-from-afar](stall-seen-late-from-afar.md): Behind a slow link, a stalled chain looked healthy for longer than promised
- [stopped-clock-still-counted](stopped-clock-still-counted.md): A stopped validator's clock still counted
- [three-ways-to-sign-twice](three-ways-to-sign-twice.md): Three narrow ways for an honest key to sign twice
- [two-recoveries-missed-each-others-openings](two-recoveries-missed-each-others-openings.md): After a power loss of all, two validators waited for each other for good
- [upgrade-after-going-back](upgrade-after-going-back.md): An upgrade after going back to an earlier release counted as a reboot
- [used-up-line-passed-everybody](used-up-line-passed-everybody.md): A height that used up its line cost each later one of its term as many rounds
- [vote-before-the-replay-is-synced](vote-before-the-replay-is-synced.md): A returning validator voted before it had synced what it replayed
- [waits-that-never-grew](waits-that-never-grew.md): Round trips of 3 s halted consensus, because some waits never grew
- [wiped-without-vouchers](wiped-without-vouchers.md): One validator that never vouched kept a wiped one out for good
- [witness-missed-during-a-start](witness-missed-during-a-start.md): A validator waited 15 s for witnesses that had been up while it opened its data
- [wrong-clocks-moved-the-time](wrong-clocks-moved-the-time.md): Wrong clocks on over a third of the power moved the chain's time for good
