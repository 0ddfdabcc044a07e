# A batch file that was put back from a backup stayed unread

**Found by.** A lead of the model-run test of storage at 5083a1bd, which a model-run test of the tools then showed (tools-9).

**How it showed.** An archive started once with a cut file. With the sound file back, its transactions were still unreadable.

**Cause.** The index that was made of the damaged file was trusted from then on.

**Fix.** An index now counts the bytes of sound records. A file that is larger is read again at each start, and indexed again if it has more entries. A start also ends the marks of heights that read again.

**Cost.** Each file with a torn end, of up to 64 MiB, is read at every start until it is pruned.

**Test.** `TestABatchFileThatIsPutBackIsReadAgain`.
