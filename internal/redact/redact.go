// Package redact keeps tokens out of errors and logs. A URL may carry one as its password, and a mistyped URL may have it anywhere.
//
// The SDK's url.ts has the same rules, and both are tested against the spellings in internal/lab/retrytest/urls.txt.
package redact

import (
	"net/url"
	"regexp"
	"strings"
)

var (
	token  = regexp.MustCompile(`kestrel_[A-Z2-7]{20,}`)
	scheme = regexp.MustCompile(`^(?i:(?:http|ws)s?:/+)?`)
	// harmless stops at any colon but a port's, since a password may follow it.
	harmless = regexp.MustCompile(`^(?:\[[^\]]*\])?[^:]*(?::\d+(?:[/?#][^:]*|$))?`)
	// userInText matches the user and the password of a URL, with or without a scheme.
	userInText = regexp.MustCompile(`(:/+|//)[^\s"]*@|[^/\s"]*:[^/\s"]*@`)
)

// URL returns as much of a URL as is safe to show. It need not be valid, or only one.
func URL(address string) string {
	start := scheme.FindString(address)
	rest := address[max(len(start), strings.LastIndex(address, "@")+1):]
	if shown := harmless.FindString(rest); shown != rest {
		rest = shown + "…"
	}
	return start + token.ReplaceAllString(rest, "…")
}

// Text removes tokens from a text, and the user and the password from every URL in it.
func Text(text string) string {
	return token.ReplaceAllString(userInText.ReplaceAllString(text, "$1"), "…")
}

// Usable reports whether a URL parses, names a host, and shows no sign of a token outside its user and password.
// Any other must be refused before use, or else the errors of parsers and resolvers would quote it.
func Usable(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" {
		return false
	}
	// A host with a colon in it is a password that has lost its @.
	if strings.Contains(parsed.Hostname(), ":") && !strings.HasPrefix(parsed.Host, "[") {
		return false
	}
	parsed.User = nil
	return !strings.Contains(parsed.String(), "@") && !token.MatchString(parsed.String())
}
