// Command junk sends one well-signed payment that the lane refuses, in batches of 1,000: junk URL LANE BATCHES-A-SECOND SECONDS.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func post(body string) []byte {
	answer, err := http.Post(os.Args[1], "application/json", strings.NewReader(body))
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return text
}

func argument(i int) int { n, _ := strconv.Atoi(os.Args[i]); return n }

func main() {
	var network struct{ Result api.Network }
	if err := json.Unmarshal(post(`{"jsonrpc":"2.0","id":1,"method":"kestrel_network","params":{}}`), &network); err != nil {
		panic(err)
	}
	key := chain.NewKey([32]byte{9}) // It has no account.
	purchase := chain.Purchase{Payee: chain.NewKey([32]byte{8}).Public().Address(), Amount: 1, Expiry: chain.Expiry(time.Now().Unix() + 100)}
	payment := purchase.Sign(network.Result.ChainID, chain.Validator(argument(2)), 1, key)
	params, _ := json.Marshal(api.SendParams{Payment: payment.Append(nil)})
	calls := make([]string, 1000)
	for i := range calls {
		calls[i] = fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"kestrel_send","params":%s}`, i, params)
	}
	batch, counts := "["+strings.Join(calls, ",")+"]", map[string]int{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for range argument(3) * argument(4) {
		all.Go(func() {
			text := post(batch)
			mu.Lock()
			defer mu.Unlock()
			for _, reason := range []string{"expiry_too_far", "overloaded", "cut_off", "rate_limited"} {
				counts[reason] += bytes.Count(text, []byte(`"reason":"`+reason))
			}
		})
		time.Sleep(time.Second / time.Duration(argument(3)))
	}
	all.Wait()
	fmt.Println("junk:", counts)
}
