# Statements showed an exported token a million times too large

**Found** by a model that tested 4d36357a (clients-8). Five tokens were five in another instance's wallet, and 5,000,000 in a statement.

**Cause and fix.** The instance's schema gave no decimals for its assets. It now gives six, as their copies have.

**Cost.** The schema's hash changes, so the council should pass the new one.

**Test.** `TestAnExportedTokenIsShownWithTheDecimalsOfItsCopies`.
