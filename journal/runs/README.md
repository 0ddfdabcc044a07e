# Runs

<!-- Generated by journal/index. -->

- [bad-day](bad-day.md): What real machines said about the bad day
- [first-version](first-version.md): The first version
- [growth](growth.md): Growth in a long run
