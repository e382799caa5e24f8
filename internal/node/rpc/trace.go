package rpc

import "kestrel/api"

func (c *call) trace(p *api.TraceParams) *api.Error {
	if !p.ID.WellFormed() {
		return api.Errorf(api.CodeInvalidParams, "params/id: that is not a payment's id")
	}
	trace := c.server.SendLog.Trace(*p)
	trace.AsOf = c.asOfHead()
	return c.reply(trace)
}
