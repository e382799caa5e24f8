package genesis

import (
	"errors"
	"io"

	"kestrel/chain"
	"kestrel/internal/table"
)

// ReadAccounts reads opening accounts from a table with the columns address and balance.
// Balances are in units of the currency, such as 12.50.
func ReadAccounts(from io.Reader, currency string) ([]chain.Account, error) {
	rows, err := table.Read(from, table.Layout{Amount: "balance", Currency: currency})
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("there are no accounts; list at least one, whose balance may be 0")
	}
	accounts := make([]chain.Account, len(rows))
	for i, row := range rows {
		accounts[i] = chain.Account{Address: row.Address, Balance: row.Amount}
	}
	return accounts, nil
}
