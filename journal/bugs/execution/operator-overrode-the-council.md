# An operator that was being replaced overrode the council's new keys

**Found by** a model-run test of the operator's tools at 720fe602 (spanner-9).

**How it showed.** The council's `rotate` applied, and the charter had the keys of the old operator's own `rotate`, which was ordered after it at that height.

**Cause.** An operator is authorized by the charter in force, and then edits the draft. At any later height the pending charter refuses it.

**Fix.** Under charter format 3, its `rotate` or `move` is refused once the council has amended that validator at that height.

**Test.** `TestAnOperatorCannotOverrideTheCouncilAtOneHeight`.
