# Runs

<!-- Generated by journal/index. -->

- [attacks-until-be37683](attacks-until-be37683.md): What each attack cost at be37683, and its tests
- [audits-until-be37683](audits-until-be37683.md): Every promise, its verdict at be37683, and the audits until then
- [bad-day](bad-day.md): What real machines said about the bad day
- [first-version](first-version.md): The first version
- [growth](growth.md): Growth in a long run
- [other-systems](other-systems.md): Megablock beside Fabric-X and Cosmos at be37683
- [speed-until-be37683](speed-until-be37683.md): Every timed run before the first release
