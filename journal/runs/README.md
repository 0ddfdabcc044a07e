# Runs

<!-- Generated by journal/index. -->

- [a-hundred-million-accounts](a-hundred-million-accounts.md): A hundred million accounts on one validator
- [a-newcomers-walk](a-newcomers-walk.md): A newcomer's walk
- [a-return-among-seven-machines](a-return-among-seven-machines.md): A return with 50 million accounts, among seven machines
- [attack-on-followers-and-reads](attack-on-followers-and-reads.md): An attack on followers, past reads and the members' gate
- [attack-on-signers-and-charter](attack-on-signers-and-charter.md): An attack on signers, the charter and the index
- [attacks-on-the-core](attacks-on-the-core.md): Attacks on the core
- [attacks-until-be37683](attacks-until-be37683.md): What each attack cost at be37683, and its tests
- [audit-of-format-4](audit-of-format-4.md): The audit of format 4, and every promise's verdict
- [audits-after-be37683](audits-after-be37683.md): The black-box audit after be37683
- [audits-until-be37683](audits-until-be37683.md): Every promise, its verdict at be37683, and the audits until then
- [bad-day](bad-day.md): What real machines said about the bad day
- [busy-days-and-overload](busy-days-and-overload.md): A busy day, overload and one gateway
- [changed-tests-after-35f00689](changed-tests-after-35f00689.md): A second reading of the changed tests
- [changed-tests-after-5083a1bd](changed-tests-after-5083a1bd.md): The tests and promises that changed after 5083a1bd
- [changed-tests-after-9270abea](changed-tests-after-9270abea.md): A second reading after 9270abea
- [changed-tests-after-99a5c866](changed-tests-after-99a5c866.md): A third reading of the changed tests
- [changed-tests-after-ee4f8228](changed-tests-after-ee4f8228.md): The tests that changed after ee4f8228
- [changed-tests](changed-tests.md): A second reading of every test that changed after be37683
- [clients-and-books-scripts](clients-and-books-scripts.md): The scripts of the clients' and the books' finds, before and after
- [cost-of-fixes-after-4d36357a](cost-of-fixes-after-4d36357a.md): What the fixes after 4d36357a cost
- [cost-of-the-fixes-after-5083a1bd](cost-of-the-fixes-after-5083a1bd.md): What the fixes after 5083a1bd cost in speed
- [eight-cores](eight-cores.md): 100 validators of eight cores
- [every-file-of-a-home](every-file-of-a-home.md): Every file of a home, and every disk in turn
- [every-workload-again](every-workload-again.md): The workloads again, at most three at a time
- [every-workload](every-workload.md): The workloads' verdicts, and three versions in turn
- [figures-until-2877b42a](figures-until-2877b42a.md): The published figures until 2877b42a
- [first-version](first-version.md): The first version
- [format-4-against-ee4f8228](format-4-against-ee4f8228.md): Format 4 against ee4f8228, on one machine
- [growth](growth.md): Growth in a long run
- [handbook-walk](handbook-walk.md): A walk through the handbook
- [heights-in-flight-on-100-machines](heights-in-flight-on-100-machines.md): Heights in flight on 100 machines
- [hundred-machines](hundred-machines.md): The bad day on 100 machines, after terms and holdings
- [large-states](large-states.md): Large states and old reads, at full size
- [losing-a-receipt](losing-a-receipt.md): Trying to lose a receipt, with real processes
- [national-on-one-machine](national-on-one-machine.md): national.json on one machine
- [one-machine](one-machine.md): One machine, after terms and holdings
- [open-after-4d36357a](open-after-4d36357a.md): What stays open of the bugs that were found at 4d36357a
- [other-systems](other-systems.md): Megablock beside Fabric-X and Cosmos at be37683
- [overload-and-one-gateway](overload-and-one-gateway.md): Overload, the highest rate and one gateway, on a quiet machine
- [payments](payments.md): Payments at the full rate
- [peak-signers-and-first-version](peak-signers-and-first-version.md): The peak of one machine, remote signers, and the first version
- [quarter-million](quarter-million.md): A quarter of a million a second on 100 machines
- [returns-on-hundred-machines](returns-on-hundred-machines.md): Where a returning validator's time went, on 100 machines
- [review-of-changed-tests-after-4d36357a](review-of-changed-tests-after-4d36357a.md): A review of the tests that changed after 4d36357a
- [review-of-tests-for-grants-and-short-heights](review-of-tests-for-grants-and-short-heights.md): A review of the tests that changed with grants and heights of 50 ms
- [review-of-tests-for-heights-in-flight](review-of-tests-for-heights-in-flight.md): A review of the tests that changed with the heights in flight
- [review-of-the-whole-change-after-ee4f8228](review-of-the-whole-change-after-ee4f8228.md): A review of the whole change after ee4f8228
- [rush-again](rush-again.md): The door's workloads, after its late changes
- [scripts-of-the-applications](scripts-of-the-applications.md): The scripts of the applications' finds, before and after
- [seeds-after-be37683](seeds-after-be37683.md): Sweeps of the simulation before the second release
- [seeds-after-the-fence](seeds-after-the-fence.md): New seeds, and the finds' scripts, after the fence
- [speed-until-be37683](speed-until-be37683.md): Every timed run before the first release
- [starved-voters](starved-voters.md): Starved voters, withholders and stalls, before and after heights in flight
- [tests-at-35f00689](tests-at-35f00689.md): Tests at 35f00689, and of the fixes after it
- [tests-at-720fe602](tests-at-720fe602.md): Tests at 720fe602, and of the fixes after it
- [tests-at-9270abea](tests-at-9270abea.md): Tests at 9270abea, and of the fixes after it
- [tests-of-fail-backs-revocations-and-ranges](tests-of-fail-backs-revocations-and-ranges.md): Tests of fail-backs, revocations and ranges
- [tests-of-format-4](tests-of-format-4.md): Tests of format 4 from the outside
- [tests-of-grants-attestations-and-freezes](tests-of-grants-attestations-and-freezes.md): Tests of grants, attestations and freezes
- [tests-of-heights-in-flight](tests-of-heights-in-flight.md): Tests of the heights in flight, and of what came with them
- [tests-of-the-fixes-after-5083a1bd](tests-of-the-fixes-after-5083a1bd.md): New tests of 5083a1bd, and tests of the fixes that followed
- [vector-bounds](vector-bounds.md): A second proof of the vector verifier's bounds
- [where-the-time-goes](where-the-time-goes.md): Where the time goes on 100 machines
- [with-shares](with-shares.md): One machine, with shares at the door
- [withhold-and-power](withhold-and-power.md): Why `withhold` and `power` collapsed on 100 machines
