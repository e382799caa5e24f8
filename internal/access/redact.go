package access

import "regexp"

var userInURL = regexp.MustCompile(`(//)[^/\s]*@|[^/\s"]*:[^/\s"]*@`)

// Redact removes the user and the password, which may be a token, from every URL in a text. It also works on URLs that do not parse, or lack their scheme.
func Redact(text string) string { return userInURL.ReplaceAllString(text, "$1") }
