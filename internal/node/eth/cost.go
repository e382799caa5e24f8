package eth

import "context"

// What a call costs if it reads the index of transfers, or a whole partial block.
const (
	lookUpCost = 20
	frameCost  = 500
	// paymentsPerCall makes frameCost the price of a partial block at 25,000 payments a second.
	paymentsPerCall = 5
)

type meterKey struct{}

// Metered is Call, and also returns the part of Method.Cost that the call has used.
func (s *Service) Metered(ctx context.Context, method string, params []byte) (result any, used int, err *Error) {
	m, read := Methods[method], 0
	result, err = s.Call(context.WithValue(ctx, meterKey{}, &read), method, params)
	if m.sized {
		return result, min(lookUpCost+read, m.Cost), err
	}
	return result, max(m.Cost, 1), err
}

// meter counts work that a call has done.
func meter(ctx context.Context, cost int) {
	if read, ok := ctx.Value(meterKey{}).(*int); ok {
		*read += cost
	}
}
