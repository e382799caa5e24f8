package load

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/scenario"
)

// ScheduleOf returns a scenario's load.
func ScheduleOf(s *scenario.Scenario, seed uint64) (Schedule, error) {
	if s.Trace == "" {
		shape := Shape{Validators: s.Validators, Accounts: s.Accounts + s.LaterAccounts, Balance: chain.Amount(s.Balance), Usage: s.AccountUsage}
		mix := Mix(seed, s.Rate, time.Duration(s.Duration), shape, s.Surges...).WithBursts(s.Bursts, seed, s.Validators)
		if s.BusyShop > 0 {
			mix = mix.WithBusyShop(s.BusyShop)
		}
		if s.Mix == scenario.Retail {
			mix = mix.WithRetail(seed, shape)
		}
		return mix, errors.Join(scenario.CheckSurges(s.Surges, time.Duration(s.Duration)), s.CheckAccountUsage())
	}
	file, err := os.Open(s.Trace)
	if err != nil {
		return Schedule{}, err
	}
	defer file.Close()
	schedule, err := ReadTrace(bufio.NewReader(file), s.Validators)
	if err != nil {
		return Schedule{}, fmt.Errorf("%s: %w", s.Trace, err)
	}
	return schedule, nil
}
