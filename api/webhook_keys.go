package api

import "kestrel/chain"

// KeyWebhooks has the type of the webhook for each change of keys. The account gets it, and so does its guardian if that signed.
var KeyWebhooks = map[chain.KeyAction]string{
	chain.AuthorizeKey:   "key.authorized",
	chain.KeepOnlyKeys:   "key.revoked",
	chain.RevokeKey:      "key.revoked",
	chain.SetGuardian:    "guardian.changed",
	chain.CancelRecovery: "recovery.cancelled",
	chain.StopAccount:    "account.stopped",
	chain.ResumeAccount:  "account.resumed",
	chain.RecoverAccount: "recovery.started",
}
