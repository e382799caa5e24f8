package client

import "regexp"

var credentials = regexp.MustCompile(`^([^/]*//)?[^/]*@`)

// redact returns a URL without the token that it may carry, for errors and logs. The URL need not be valid.
func redact(url string) string { return credentials.ReplaceAllString(url, "$1") }
