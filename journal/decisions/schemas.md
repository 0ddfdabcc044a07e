# Schemas

A balance read `100000000000 100000000000 …`, and a mistyped table was a proven "no such key".

## Finding the types

`App.Run` is a function and `Method` returns one, so the kit had no list of methods.

| Option | |
|---|---|
| `Method` returns a struct | The plainest, but it breaks every program that wraps a method or lists a bare function. |
| A schema written by hand, or generated from source | It drifts, or needs a build step. |
| **Call `Run` once with a leg that only asks** | `Methods.Run` passes the question on, and `Method` answers without running the author's code. A bare function does run, with an empty meter, and is listed as untyped. |

Only an application that sets `App.Schema` is asked. Tables must be listed there, since they are package variables and twelve applications share one program.
`appkittest` panics at a table or an event that is not listed.

The reason for a malformed call names the method's fields, and is hashed. So a bare argument cannot become a struct to get a name. It gets a type with a `SchemaTag`.

## Trust

Wrong decimals beside a verified value are a wrong answer. The charter holds the schema's hash, and the client checks it. Where the charter has none, the command says that the names are one node's word.
A schema never decides what is signed or sent: `12.50` is not accepted as an argument, since `100` and `100.00` would then differ by a million times.
`query` reads first, and uses the schema only to explain an absent key, so an incomplete schema hides no record.

## Cost

The command fetches schemas beside a query, and after a receipt only if that has outputs or coins. Medians of 15 on one machine, against be37683's command on the same network:
`query` 52 ms against 54, `receipt` of a bundle 50 against 46, and `tx` of a bundle 122 against 127. Over a long link, `query` pays one more round trip and a bundle's receipt three; that was not measured.

## Left to build

- The hash covers the names of Go fields, so renaming one needs a vote of the council. Until then the command shows bare values.
- `asset_decimals` is one figure for all of an issuer's assets.
- `block`, and the writes of a dry run, show neither outputs nor names.
