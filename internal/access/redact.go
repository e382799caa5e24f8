package access

import "regexp"

var userInURL = regexp.MustCompile(`//[^/\s]*@`)

// Redact removes the user and the password, which may be a token, from every URL in a text. It also works on URLs that do not parse.
func Redact(text string) string { return userInURL.ReplaceAllString(text, "//") }
