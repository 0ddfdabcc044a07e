# Four more faults of the TypeScript client

Model-run tests at 5083a1bd found the first here. They found the others in the Go client or the command, and this client had the same mistakes.

| Find | Fault and cause | Fix and cost |
|---|---|---|
| outside-13 | A `timeoutMs` of `Infinity`, or of over 24.8 days, ended a call at once, since `setTimeout` takes such a delay for 1 ms. | A timer that renews itself. |
| leads-14, K59 | `reference` took the first node's word that there is none, even beside an archive. | It asks every endpoint. None takes over a third of the power and every endpoint without power, so it fails while a listed archive is down. |
| outside-1, payer-4 | A `Policy` took another policy's lock as a member, for which nobody can sign. | It refuses what is no point of the curve's prime order, a policy's own `lock`, and what was written as `mbp1…`. One in sixteen locks in another spelling still passes. |
| stress-2 | A call for links had 10 s, however large the charters. | It lasts for as long as 64 KiB come in each 10 s. |

**Tests.** `TestTypeScriptSealsAndQueuesOnlyAsAsked` and `TestOneNodeCannotHideAReferenceFromTypeScript`.
