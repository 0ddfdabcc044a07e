# Founders could fill a state so that others' payments failed

**Found by** a reading of the reserve. It was on the list of known bugs at 5083a1bd (K68).

**How it showed.** Beyond 1.5 times the limit, a stranger's payment was `full` if a balance then took one byte more.

**Cause.** That bound keeps strangers' growing records out of the reserve, and founders may fill the state past it.

**Fix.** From [`KitRules`](../../decisions/kit-rules.md) on it spares a leg that only makes numbers longer, which ends at ten bytes each. An allowance of a few bytes a leg was rejected, since a text could grow by it until the reserve is gone.

**Cost.** In a full state each write also parses the old and the new record. Where records are mostly small numbers that strangers can raise, they can now take some of the reserve.

**What stays.** A text still cannot grow there, nor can a number without `KitRules`. `TestFoundersCannotKeepOthersRecordsFromGrowingByAByte` is expected to fail.

**Test.** `TestFoundersCannotKeepOthersNumbersFromGrowing`.
