# The bytes for an ABCI application were read as a call of the kit

Found by a model-run test of the connectors at 5083a1bd (connectors-3, connectors-11).

If the nodes paused for 4 s as a command began, `query` denied a key of an installed ABCI application, and `tx kv -` sent the two bytes `01 2d`. It always did that after `as @ACCOUNT`.

The words were read after a search for the charter that was allowed to fail, and the application was checked by a second search. It is now found first, or the command fails. A leg is recognized after `as` too. It costs nothing.

Test: `TestTheBytesForAnInstalledApplicationAreNotReadAsACall`.
