package rpc_test

import (
	"testing"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

func TestAStaleNodeMayHaveMissedTheVersionThatAPaymentNeeds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := onCluster(t, rpctest.StartIn(4, memnet.New(), 1, rpc.Limits{})).connected()
		f.node.Finalize()
		joining := f.Purchase(0, 1, 0)
		joining.Reference = ""
		joining, err := joining.SettingHome()
		must(t, err)
		wantError(t, f.send(f.sign(joining)).err, api.CodeMalformed, api.ScopeSend)
		f.node.SetHealth(true, true)
		wantError(t, f.send(f.sign(joining)).err, api.CodeBehind, api.ScopeSend)
	})
}
