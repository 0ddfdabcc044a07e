# Half a character made two idempotency keys one

A model found leads-8 at 4d36357a. Two keys that were cut within different emoji were both called paid, and one payment was made.

`TextEncoder` turns each lone surrogate into U+FFFD. The one function that encodes text now throws `Malformed` for it, so keys, memos and arguments are all covered. It costs one scan of each text. Go's strings are bytes, and never had the fault.

Test, in `sending.test.ts`: "a text with half a character is refused, and not taken for another".
