package main

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"kestrel/internal/index/httpapi"
)

var indexURL = flag.String("index", "", "URL")

func init() {
	commands["index-attacks"] = func() { fmt.Println(strings.Join(slices.Sorted(maps.Keys(indexAttacks())), " ")) }
	commands["index-flood"] = func() {
		indexAttacks()[*attack]()
		fmt.Println("begun")
		time.Sleep(*lasts)
	}
	commands["ask"] = ask
}

// indexAttacks fails if the index has a route that none of them asks for.
func indexAttacks() map[string]func() {
	host, account := get(url.Parse(*indexURL)).Host, "/v1/accounts/"+*to
	request := func(method, path, body string) []byte {
		return fmt.Appendf(nil, "%s %s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s", method, path, hostAndToken(), len(body), body)
	}
	// Each attack has the costliest request to some routes, by their patterns.
	routes := map[string]map[string][]byte{
		"pages": {
			"GET /v1/payments":                    page("/v1/payments?limit=1000&outcome=any"),
			"GET /v1/blocks/{number}/payments":    page(fmt.Sprintf("/v1/blocks/%d/payments?limit=1000", *block)),
			"GET /v1/accounts/{account}/payments": page(account + "/payments?limit=1000&outcome=any"),
			"GET /v1/blocks":                      page("/v1/blocks?limit=1000"),
		},
		"scans": { // Nearly all the payments were declined.
			"GET /v1/accounts/{account}/payments": page(account + "/payments?limit=1000&reference=" + strings.Repeat("x", 32)),
			"GET /v1/accounts/{account}/totals":   page(account + "/totals?tz=Asia/Kathmandu&from=" + day(-180) + "&to=" + day(180)),
		},
		"lookups": {
			"GET /v1/status":                     page("/v1/status?not_before=999999999"),
			"GET /v1/search":                     page("/v1/search?q=" + *oldID),
			"GET /v1/request":                    page("/v1/request?uri=" + strings.Repeat("%01", 5000)),
			"GET /v1/payments/{id}":              page("/v1/payments/" + *oldID),
			"GET /v1/payments/{id}/refunds":      page("/v1/payments/" + *oldID + "/refunds?limit=1000"),
			"GET /v1/accounts/{account}/balance": page(account + "/balance"),
			"GET /v1/blocks/{number}":            page(fmt.Sprint("/v1/blocks/", *block)),
		},
		"webhooks": {
			"POST /v1/webhooks":              request("POST", "/v1/webhooks", fmt.Sprintf(`{"account":%q,"url":"http://192.0.2.1/%s"}`, *to, strings.Repeat("a", 1000))),
			"GET /v1/webhooks":               page("/v1/webhooks"),
			"DELETE /v1/webhooks/{id}":       request("DELETE", "/v1/webhooks/none", ""),
			"GET /v1/webhooks/{id}/messages": page("/v1/webhooks/none/messages?limit=1000"),
			"POST /v1/webhooks/{id}/replay":  request("POST", "/v1/webhooks/none/replay", `{"from":0}`),
		},
		"metrics": {"GET /metrics": page("/metrics")},
		"files": {
			"GET /livez": page("/livez"), "GET /readyz": page("/readyz"), "OPTIONS /v1/": request("OPTIONS", "/v1/status", ""),
			"/v1/": page("/v1/" + strings.Repeat("%01", 5000)), "/": page("/"),
		},
	}
	all := map[string]func(){
		"idle-sockets": func() { crowd(host, everyPlace, repeat(1, page("/livez"))) },
		"unfinished-heads": func() {
			crowd(host, everyPlace, repeat(1, []byte("GET / HTTP/1.1\r\n"+distinctHeaders(2000))))
		},
		"unread-pages": func() { crowd(host, callers, repeat(1e9, routes["pages"]["GET /v1/payments"])) },
	}
	unasked := httpapi.Patterns()
	for name, group := range routes {
		requests := slices.Collect(maps.Values(group))
		unasked = slices.DeleteFunc(unasked, func(pattern string) bool { return group[pattern] != nil })
		all[name] = func() {
			crowd(host, callers, func(c net.Conn, i int) {
				if i/len(requests)%2 == 0 {
					go drain(c)
				}
				repeat(1e9, requests[i%len(requests)])(c, i)
			})
		}
	}
	if len(unasked) > 0 {
		must(fmt.Errorf("no attack asks for %v", unasked))
	}
	return all
}

func day(fromNow int) string { return time.Now().AddDate(0, 0, fromNow).Format(time.DateOnly) }

func distinctHeaders(n int) (text string) {
	for i := range n {
		text += fmt.Sprintf("h%03x:b\r\n", i)
	}
	return text
}

// ask is an honest shop: five times a second it connects, and asks the index for a page of its payments that is as recent as the node's latest lock.
// It prints the number of questions, those that had no such answer within 5 s, and the longest wait in ms.
func ask() {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	asked, failed, longest := 0, 0, time.Duration(0)
	for began := time.Now(); time.Since(began) < *lasts; time.Sleep(200 * time.Millisecond) {
		var status struct{ Locked struct{ Seq uint64 } }
		must(call(urls()[0], "kestrel_status", "{}", &status))
		request := get(http.NewRequest("GET", fmt.Sprintf("%s/v1/accounts/%s/payments?limit=200&outcome=any&not_before=%d", *indexURL, *to, status.Locked.Seq), nil))
		request.Header.Set("Authorization", "Bearer "+*floodToken)
		at := time.Now()
		response, err := client.Do(request)
		if err == nil {
			var body []byte
			if body, err = io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
				err = fmt.Errorf("%s", body)
			}
			response.Body.Close()
		}
		if asked, longest = asked+1, max(longest, time.Since(at)); err != nil {
			fmt.Fprintf(os.Stderr, "%.200v\n", err)
			failed++
		}
	}
	fmt.Println(asked, failed, longest.Milliseconds())
}
