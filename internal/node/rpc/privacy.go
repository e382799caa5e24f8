package rpc

import (
	"encoding/json"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/stream"
)

// One rule keeps accounts private: a caller who may not read them all is served only if the call passes its method's row in disclosures.
// A method without a row is refused. A row goes by the question and never by the answer, so a refusal tells nothing of the account.

// A disclosure returns why a limited viewer may not have a call answered, or nil.
type disclosure func(*call) *api.Error

var disclosures = byMethod([]disclosureRow{
	// These tell of the network and of headers, and of no account.
	{toAnyone, []string{
		api.MethodNetwork, api.MethodStatus, api.MethodGovernance, api.MethodEpochs, api.MethodDiscover, api.MethodUnsubscribe, api.MethodSpare, api.MethodSeal,
		"web3_clientVersion", "web3_sha3", "net_version", "net_listening", "net_peerCount", "eth_chainId", "eth_syncing", "eth_blockNumber",
		"eth_gasPrice", "eth_maxPriorityFeePerGas", "eth_blobBaseFee", "eth_feeHistory", "eth_subscribe", "eth_unsubscribe",
		"eth_accounts", "eth_getCode", "eth_call", "eth_getStorageAt", "eth_getLogs", "eth_getUncleCountByBlockNumber", "eth_getUncleCountByBlockHash",
		"eth_getBlockTransactionCountByNumber", "eth_getBlockTransactionCountByHash",
	}},
	// These carry their own signatures.
	{toAnyone, []string{
		api.MethodSend, api.MethodEnd, api.MethodHandover, "eth_sendRawTransaction", "eth_sendRawTransactionSync",
	}},
	// These name one payment, by what only those concerned can know: its id, its hash or its request.
	{toAnyone, []string{api.MethodPayment, api.MethodRequest, api.MethodAbsence, api.MethodTrace, "eth_getTransactionByHash", "eth_getTransactionReceipt"}},
	// A stock wallet cannot pay without these. A nonce counts only the transfers that an account has sent, and the others keep to eth.WithSight.
	{toAnyone, []string{"eth_getTransactionCount", "eth_estimateGas", "eth_getBlockByNumber", "eth_getBlockByHash"}},

	{asking((*call).mayReadBalance), []string{api.MethodBalance}},
	{asking((*call).mayReadBalances), []string{api.MethodBalances}},
	{asking((*call).mayReadRecords), []string{api.MethodRecords}},
	{asking((*call).mayReadBlock), []string{api.MethodBlock}},
	{asking((*call).mayReadAct), []string{api.MethodAct}},
	{asking((*call).maySubscribe), []string{api.MethodSubscribe}},
	{(*call).mayReadFirstArgument, []string{"eth_getBalance"}},

	// Evidence may hold whole sub-blocks.
	{needsAllAccounts, []string{api.MethodEvidence, "eth_getBlockReceipts", "eth_getTransactionByBlockNumberAndIndex", "eth_getTransactionByBlockHashAndIndex"}},
})

type disclosureRow struct {
	rule    disclosure
	methods []string
}

func byMethod(rows []disclosureRow) map[string]disclosure {
	rules := map[string]disclosure{}
	for _, row := range rows {
		for _, name := range row.methods {
			rules[name] = row.rule
		}
	}
	return rules
}

// authorize applies the rule.
func (c *call) authorize() *api.Error {
	if c.viewer.seesAll {
		return nil
	}
	if rule := disclosures[c.Method]; rule != nil {
		return rule(c)
	}
	return needsAllAccounts(c)
}

// reconsider lets the refusal of a login stand only once the node has the partial block that the call says it has seen, which may have added the key.
func (c *call) reconsider(m method, refusal *api.Error) *api.Error {
	var seen uint64
	switch p := c.parsed.(type) {
	case *balanceParams:
		seen = p.NotBefore
	case *api.BalancesParams:
		seen = p.NotBefore
	case *api.RecordsParams:
		seen = p.NotBefore
	case *api.SubscribeParams: // Only its connection's goroutine may open one, so it cannot wait.
		if seen = stream.Seen(p); seen > c.server.Replica.Tips().Shown.Seq || refusal.Code == api.CodePruned && c.server.hub.OnOtherBranch(p) {
			return api.Errorf(api.CodeBehind, "this node lacks partial block %d, so it cannot say whether this holds: %v", seen, refusal).After(retryHint)
		}
	}
	if seen == 0 {
		return refusal
	}
	return c.notBefore(seen, chain.Provisional, func() *api.Error { return c.serve(m) })
}

func toAnyone(*call) *api.Error { return nil }

func needsAllAccounts(c *call) *api.Error {
	return c.viewer.forbid("this call shows others' payments, so it needs a token that is not limited to accounts")
}

// asking decodes the parameters for a rule, and leaves that very value for the handler.
func asking[P any](rule func(*call, *P) *api.Error) disclosure {
	return named(func(c *call, params *P) *api.Error {
		c.parsed, c.disclosure = params, func() *api.Error { return rule(c, params) }
		return c.disclosure()
	})
}

// authorizeAgain is for a call that has waited, and so reads a later state than the one which let it in. That may have revoked its key.
func (c *call) authorizeAgain() *api.Error {
	if c.disclosure == nil {
		return nil
	}
	return c.disclosure()
}

func (c *call) mayReadBalance(p *balanceParams) *api.Error {
	if p.Account == nil {
		return nil // The handler refuses it.
	}
	if p.Proof && !c.server.Access.StateProofs {
		return c.forbidProof()
	}
	return c.sight(p.Logins).check(*p.Account)
}

func (c *call) forbidProof() *api.Error {
	return c.viewer.forbid("the proof of a balance or a record shows up to 15 others, so it needs a token that is not limited to accounts. Ask without a proof")
}

func (c *call) mayReadFirstArgument() *api.Error {
	var args [1]string
	var account chain.Address
	if json.Unmarshal(c.Params, &args) != nil || account.UnmarshalText([]byte(strings.ToLower(args[0]))) != nil {
		return api.Errorf(api.CodeInvalidParams, "invalid argument 0: want an address")
	}
	return c.sight(nil).check(account)
}

func (c *call) mayReadRecords(p *api.RecordsParams) *api.Error {
	if len(p.Keys) > api.MaxRecordKeys {
		return errRecordKeys()
	}
	if p.Proof && !c.server.Access.StateProofs {
		return c.forbidProof()
	}
	sight := c.sight(p.Logins)
	for _, key := range p.Keys {
		if refusal := c.mayReadRecord(sight, key, p.Owner); refusal != nil {
			return refusal
		}
	}
	return nil
}

func (c *call) mayReadRecord(sight *sight, key chain.RecordKey, owner chain.Address) *api.Error {
	account, named := key.Account()
	switch table := key.Table(); {
	case table == chain.HaltsTable: // The headers tell as much.
		return nil
	case table == chain.HoldsTable, table == chain.RequestTable, table == chain.CancelsTable, table == chain.FencesTable: // The key holds a payment's id, or a request's.
		return nil
	case table == chain.PayoutRowTable && owner == chain.Address{}: // The key is a hash of terms that can be guessed.
		return c.viewer.forbid("name the payer of a payout's rows as their owner")
	case table == chain.PayoutRowTable:
		return sight.check(owner)
	case !named:
		return needsAllAccounts(c)
	case table == chain.CodeFencesTable && sight.hasFence(account, key):
		return nil
	case table == chain.KeyringsTable, table == chain.KeysTable:
		if guardian := c.server.guardianOf(account); guardian != (chain.Address{}) && sight.has(guardian) {
			return nil
		} else if c.server.Sliced != nil && len(sight.logins) > 0 && len(sight.logins[account]) == 0 && !sight.tokenCovers(account) {
			return api.Errorf(api.CodePruned, "this node cannot tell who is the guardian of %v: ask a full node", account)
		}
	}
	return sight.check(account)
}

// guardianOf returns zero for an account without one.
func (s *server) guardianOf(account chain.Address) chain.Address {
	if s.full == nil {
		return chain.Address{}
	}
	var found api.Records
	found.Records, _ = s.full.Records([]chain.RecordKey{chain.KeyringKey(account), chain.HaltsKey()}, chain.Provisional)
	record, exists := found.Find(chain.KeyringKey(account))
	if !exists {
		return chain.Address{}
	}
	ring, _ := chain.ReadKeyring(record) // The ledger wrote it.
	halts, _ := found.Find(chain.HaltsKey())
	return ring.AfterHalts(chain.HaltedSeconds(halts)).At(s.Replica.Tip(chain.Provisional).Slot.Second()).Guardian.Account
}

func (c *call) mayReadBlock(p *api.BlockParams) *api.Error {
	if p.Receipts || p.SubBlocks {
		return needsAllAccounts(c)
	}
	return nil
}

// mayReadAct guards the subjects that name an account. Their versions count up from 0, so anybody could list them.
func (c *call) mayReadAct(p *api.ActParams) *api.Error {
	account, named := chain.SubjectAccount(p.Subject)
	if !named {
		return nil // It is about the network, or the handler refuses it.
	}
	return c.sight(p.Logins).check(account)
}

func (c *call) maySubscribe(p *api.SubscribeParams) *api.Error {
	if p.Accounts == nil && !p.NoReceipts {
		return needsAllAccounts(c)
	} else if p.NoReceipts || len(p.Accounts) == 0 {
		return nil
	}
	permit := c.sight(p.Logins).permit(p.Accounts)
	c.permit = func() *api.Error {
		refusal := permit()
		if refusal != nil && refusal.Code == api.CodePruned { // A client would not come back, though the move may yet be revoked.
			return api.Errorf(api.CodeBehind, "this node must check the login against the cursor: resume from it").After(retryHint)
		}
		return refusal
	}
	return permit()
}
