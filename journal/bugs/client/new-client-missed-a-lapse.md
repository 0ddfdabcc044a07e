# A new client never learnt that saved bytes had lapsed

**How it showed.** A payer restarted, and sent a saved transaction that had expired with `SubmitSigned`. Every validator signed its lapse at once. The client tried for 53 s, and ended with "may still settle".

**Found by.** A tester of the clients, with real processes.

**Cause.** A client believes a lapse only once it has verified a height past the expiry, and it asked for heights only once it had one.

**Fix.** It also asks once it has started a submission. That covers `Start` too. To sync first, as `Submit` does, would have given an error that says nothing was sent, about bytes that an earlier process may have sent.

**Test.** `TestANewClientLearnsThatSavedBytesHaveLapsed`.

**Cost.** None. The lapse is reported at the first retry after the client has a height, which is after about 4 s. A client with very few tries may give up before that, in doubt.
