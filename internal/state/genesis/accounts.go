package genesis

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrel/chain"
)

// ReadAccounts reads opening accounts from CSV with the header address,balance.
// Balances are in units, such as 12.50.
func ReadAccounts(from io.Reader) ([]chain.Account, error) {
	rows := csv.NewReader(from)
	rows.TrimLeadingSpace = true
	if header, err := rows.Read(); err != nil || !slices.Equal(header, []string{"address", "balance"}) {
		return nil, errors.New("the first line must be address,balance")
	}
	var accounts []chain.Account
	for {
		row, err := rows.Read()
		switch {
		case errors.Is(err, io.EOF) && len(accounts) == 0:
			return nil, errors.New("there are no accounts; list at least one, whose balance may be 0")
		case errors.Is(err, io.EOF):
			return accounts, nil
		case err != nil:
			return nil, err
		}
		var account chain.Account
		account.Balance, err = chain.ParseAmount(row[1])
		if err := errors.Join(account.Address.UnmarshalText([]byte(row[0])), err); err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		accounts = append(accounts, account)
	}
}
