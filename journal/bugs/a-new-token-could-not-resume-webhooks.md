# Once a shop's token was replaced, its waiting webhooks could never be delivered

> Area: index.

**Found** by an independent test of operators' set-ups. After the old token was withdrawn, a replay under the new one succeeded and sent nothing, and a new endpoint heard only of later payments. A rotation under load lost 6 of 144 messages.

**Cause.** An endpoint belongs to the token in its id. Only one without a token handed its messages over.

**Fix.** A token that adds the same URL and level also takes over from an endpoint whose token is no longer in force. That gives a new secret, and cannot wake a thief's URL, as a replay could. A replay of such an endpoint is refused, and says what to do.

**Test.** `TestAShopsNewTokenTakesOverTheMessagesOfAWithdrawnOne`.

**Cost.** A replay of such an endpoint now fails with `invalid_request`.
